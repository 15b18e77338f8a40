# kafka-23: one `NULL` in an added column hid all other loss in the shard

- IDs: kafka-23
- Status: fixed
- Test: TopicVerdictTest.findsDamageBesideEncodedValue

A model-run test set an added column to `NULL` in one old row, and deleted ten others. The shard was a `configuration_mismatch` without a
finding.

**Cause.** `AlternativeCheck` refused the whole round if one sampled key matched another form of its record.

**Fix.** Only corrupt keys are held back, as undecidable, and only until each is known to match no other form. The row with `NULL` stays a
`configuration_mismatch`, because a default that was set after `ADD COLUMN` gives the same rows. A round whose differences exceed the key
limit is still refused.

**Cost.** Beside such a row, corrupt keys are released at four per 3 s and view.
