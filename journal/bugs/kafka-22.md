# kafka-22: one Bits record exhausts the heap

- IDs: kafka-22
- Status: fixed
- Test: RecordFormatTest.makesRecordWithExcessivePaddingUndecodable

Found by a model-run test of 73584b5f. A record of 300 bytes decoded to 670 MB.

**Cause.** Each value was limited, but not their sum. A decimal's scale has the same effect as the length of `Bits`.

**Fix.** One `ExpansionBudget` for each record; a record beyond it is undecodable, and affects no other key.

**Cost.** A record with over 16,777,216 digits of padding is not audited.
