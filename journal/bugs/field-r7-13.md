# field-r7-13: `verify` gives no verdict for an intact, idle copy with a harmless difference in its schema

- IDs: field-r7-13
- Severity: C
- Status: fixed
- Test: `VerifyTypesTest.provesValuesOfAnotherWidthEqualByTheirHashes`, `VerifyCoverageTest.auditsEveryKeyIfTooManyHashesDifferForEqualValues`, `VerifyTypesTest.provesNumbersOfAnotherScaleEqualByTheirHashes`

Found by a model-run test of 04327ffc.

- **Kind of fault:** `verify` gives no verdict for an intact, idle copy with a harmless difference in its schema, and blames lag. It is well below the documented limit (VF3)

**Fix.** The input was held back. By reading, the first step hashed a `numeric` with its scale, and only 50,000 differing keys reached the audit. Scale no longer counts,
and if the listed keys prove correct while others were omitted, every key is audited. The original case was not rerun.

**Further triggers.** A model-run test then verified 23 differences of the schema in an intact copy without a watermark. Five blamed lag: a wider `char(n)` as a value, an array, a key or in a table without a key,
and a `numeric[]` of another scale. The hash now omits the padding and the trailing zeros, and keys of two widths go to the audit. With a subscription, 21 differences passed, most with 110,000 rows.

**Cost.** One regular expression on the server for each `numeric[]` value; not measured. The held-back input itself has still not been run.
