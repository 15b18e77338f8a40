# field-r7-14: `verify` refuses an intact table because of a requirement that only its third step has

- IDs: field-r7-14
- Severity: C
- Status: open, probably fixed; the input that showed it was not run again
- Test: `MysqlVerifyTest.verifiesIntactTableWhoseBinlogCannotBeFollowed`

Found by a model-run test of 04327ffc.

- **Kind of fault:** `verify` refuses an intact table because of a requirement that only its third step has (VF4)

**Fix.** The input was held back. By reading, the first step shared the binlog reader's refusals for MySQL: cascading foreign keys, other engines,
and types and character sets without a canonical text. It now refuses those only in the key. The original case was not rerun.
