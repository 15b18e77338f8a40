# K22: an inferred watermark can pass entries that are only late

- IDs: K22
- Status: impossible to fix
- Test: UnclaimedCopyTest.infersNoProgressFromTheRepairOfDamagedRecords; SimulationTest.infersNoWatermarkAheadOfWorkers and infersNoWatermarkFromBacklogThatIsCopiedByHand (expected to fail)

Found by the simulation, seeds 227156, 547188, 562982, 755639 and 769146.
Under `watermark: inferred`, late records became findings.
`InferencePropertyTest` draws new seeds, and fails in about 0.4% of its runs:
`InferenceLimitTest` has a sample that is ahead for 5 s.

**Cause.** The inference took writes by hand for the applier's, and a current row for the entry that wrote it.

**Fix.** A write over content that no version explains, or over a lost record, no longer locates the applier (562982).
The rest has no fix while the option exists. History A: the applier is slow, and a person or faster workers write some
pending keys. History B: the applier writes those keys and skips the others. The copy's writes are the same, and the
option demands `MISSING` in B.

**Cost.** After damage to most keys, the inference needs one more write of each to pass a skip.
