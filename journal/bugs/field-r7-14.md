# field-r7-14: `verify` refuses an intact table because of a requirement that only its third step has

- IDs: field-r7-14
- Severity: C
- Status: fixed
- Test: `MysqlVerifyTest.verifiesIntactTableWhoseBinlogCannotBeFollowed`

Found by a model-run test of 04327ffc.

- **Kind of fault:** `verify` refuses an intact table because of a requirement that only its third step has (VF4)

**Fix.** The input was held back. By reading, the first step shared the binlog reader's refusals for MySQL: cascading foreign keys, other engines,
and types and character sets without a canonical text. It now refuses those only in the key. The original case was not rerun.

**Further triggers.** A model-run test then verified intact tables with only `SELECT`. 16 shapes of PostgreSQL table passed under `wal_level = replica`, among them unlogged ones, those without a replica identity, and partitions with different keys.
MySQL passed without GTIDs, except for columns of different types, which need the third step as documented. Text columns of different lengths no longer count as such.
A MySQL table without a usable primary key is still refused, since the first step reads by that key. The held-back input itself has still not been run.
