# field-r7-13: `verify` gives no verdict for an intact, idle copy with a harmless difference in its schema

- IDs: field-r7-13
- Severity: C
- Status: open, probably fixed; the input that showed it was not run again
- Test: `VerifyCoverageTest.auditsEveryKeyIfTooManyHashesDifferForEqualValues`, `VerifyTypesTest.provesNumbersOfAnotherScaleEqualByTheirHashes`

Found by a model-run test of 04327ffc.

- **Kind of fault:** `verify` gives no verdict for an intact, idle copy with a harmless difference in its schema, and blames lag. It is well below the documented limit (VF3)

**Fix.** The input was held back. By reading, the first step hashed a `numeric` with its scale, and only 50,000 differing keys reached the audit. Scale no longer counts,
and if the listed keys prove correct while others were omitted, every key is audited. The original case was not rerun.
