# watermark-r8-1: A PostgreSQL subscriber's verdict can state the watermark -1 for a second, and call lost rows undecidable meanwhile

- IDs: watermark-r8-1
- Severity: C
- Status: fixed
- Test: CopyReaderDelayTest.statesNoWatermarkOfSubscriberBeforeItsFirstOneIsVisible

Found by a model-run independent check of 04327ffc, by the rules `watermark_understated` and `false_undecidable_key`. For about a second, 130 s into the load, both tables of the subscriber had
`MISSING` verdicts with current evidence, the watermark -1 and no verified position. Their findings stayed listed, and further lost rows at the snapshot's position were `undecidable_keys`.

**Cause.** `SubscriptionProgress` releases the worker's position once the feed has passed the WAL that preceded it. A new reader, or one whose source has failed over, had no earlier position, and stated -1 until the next flush.
The first guess, `PendingWatermarks`, was wrong: a subscription's watermark does not pass through it. The test produces the same state; the original run was not repeated.

**Fix.** Such a read is `Outdated`, and so starts no round, for up to 2 s. After that the copy claims nothing, since WAL without a commit can stay unflushed for 15 s.

**Cost.** The first verdict of a subscriber can come that much later.
