# field-r7-12: For one column type, a topic and a copy give the same value different forms

- IDs: field-r7-12
- Severity: B
- Status: open, probably fixed; the input that showed it was not run again
- Test: `ColumnComparisonTest.givesValueTheFormOfTheSource`

Found by a model-run test of 04327ffc.

- **Kind of fault:** For one column type, a topic and a copy of another store than PostgreSQL give the same value different forms. An intact copy is `MISSING` (P2)

**Fix.** The input was held back. By reading, a topic and a MySQL copy differed for `BIT(n)` and the spatial types; see connectors-r8-9. The original case was not rerun.
