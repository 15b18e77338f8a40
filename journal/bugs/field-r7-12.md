# field-r7-12: For one column type, a topic and a copy give the same value different forms

- IDs: field-r7-12
- Severity: B
- Status: open
- Test: `ColumnComparisonTest.givesValueTheFormOfTheSource`
- Cases: none

Found by a model-run test of 04327ffc.

- **Kind of fault:** For one column type, a topic and a copy of another store than PostgreSQL give the same value different forms. An intact copy is `MISSING` (P2)

**Fix.** The input was held back. By reading, a topic and a MySQL copy differed for `BIT(n)` and the spatial types; see connectors-r8-9. The original case was not rerun.

**The matrix.** A model-run test then sent 43 pairs of a MySQL type and a declared type, with extreme values, through Debezium 3.6's snapshot and its binlog reader, and audited the table itself as the topic's copy.
It ran with Debezium's defaults, and with source types and decimals as strings. Forty pairs were `CAUGHT_UP`; the case `mysql-sink-of-debezium-types` keeps their records. The held-back input itself has still not been run.

| The other three | Why nothing was changed |
|---|---|
| `BIT(1)` declared as `integer` | Debezium sends a boolean. The key is `UNKNOWN` with that cause, and `boolean` matches |
| An `ENUM` label with a comma | From the binlog, Debezium sends `b\,c`, and in a snapshot `b,c`. A sink that stores the topic's text is exact |
| The double `1e100` in `JSON` | From the binlog, Debezium prints all 101 digits of the double, which a MySQL sink rounds again. The manual lists that limit |

By reading, that limit also covers a padded `char(n)` of PostgreSQL in a MySQL `CHAR`, which drops the padding. A topic does not tell that type from `varchar`. No other store was tried.

[A model-run review](../test-review-verdicts.md) reopened this: its input was not run, and two values still differ in an intact MySQL copy.
