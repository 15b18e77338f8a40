# field-r7-10: A date that a copy already has as its day count when the source agent starts is a `configuration_mismatch` instead of `MISSING`

- IDs: field-r7-10
- Severity: C
- Status: open, partly fixed
- Test: `TopicVerdictTest.findsEncodedValueThatReplacesVerifiedOne`, `EncodedValueTest`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** A verified date in an index is overwritten with its day count, which the index reads as 1970. The view declares `epoch_unit: millis`
- **What happens:** Never `MISSING`, but `configuration_mismatch`, with the advice to set `decode_logical_types: false`. With that, the wrong document passes and the right one is `MISSING` (seen once)
- **Promise:** P2
- **Repeats:** 2/2; 1/1
- **Cause:** `kafka/source/KafkaSource.java:202` offers the encoded form as an explanation, also after decoded values of that field have matched

**Fix.** The converter's encoding explains no record at or below a position that this source agent has verified in the view.

Nor does it explain a new record once a verified one has the decoded form (`SystematicFormCheck`). That costs up to eight fetches for each new verified position beside such a record, until one refutes the encoding.

**What remains.** A record that is already encoded when the source agent starts is still a `configuration_mismatch`. The sample of verified records was built for that too, and failed its test:
the undecidable key keeps the view-shard from getting any verified position. It needs the copy agent's statement that a sampled key is correct.
