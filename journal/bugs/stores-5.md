# stores-5: one suspended watermark server makes the shards of the others UNKNOWN

- IDs: stores-5
- Status: fixed
- Test: CombinedWatermarkSourceTest.readsOtherServersWhileOneHangs

Found by a model-run test of 73584b5f. With a list of `slot` watermarks, the shard of the healthy server was `evidence_expired` most of the time.

**Cause.** Each round waited for every entry of the list, including its attempts to reconnect.

**Fix.** A round waits at most 3 s, and not at all for an entry whose last read failed. Such an entry is retried in the background, and only a read that began in the present round counts.

**Cost.** An entry recovers one round later.
