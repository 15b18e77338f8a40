# L30: With a history shorter than `gap_timeout`, a trailing worker's lag can become a finding

- IDs: L30
- Severity: B
- Status: open, partly fixed
- Test: HiddenVersionTest, LaggingCopyTest.callsKeyThatTrailsBehindACutHistoryUndecidable

Listed by a model-run review of 04327ffc. A worker trails behind a history that `history_max_size` has cut, and a key is written every 9 to 45 s. Its lag timed out as a finding.

**Cause.** The trailing key and a stuck one that is overwritten with wrong content give the same observations. One age had to serve both.

**Fix.** The gap keeps its age, and also records the age at which the content last changed. Between the two timeouts the key is undecidable, and the status is `UNKNOWN` (`history_unavailable`).
It becomes correct, or a finding `gap_timeout` after its last change. If the [retained log](../replay-search.md) refutes the content, the first timeout holds.
The simulation's checker stops a key's 60 s under that condition alone, and only while the verdict lists the key as undecidable (`HiddenProgress`).

**Cost.** Behind such a history and without a readable log, damage that keeps changing is `UNKNOWN` until it rests. A row of the gap table has 192 bytes instead of 181, and a saved one 8 more if it has a second age.

| Failed rule | Outcome |
|---|---|
| Restart the age, unless the history has a hole in this round | Seed 822 fails `P2_GAP_IS_REPORTED_IN_TIME` |
| The same, only if the former content was unexplained too | Only intervals up to 20 s pass. The same seed fails |
| Count the history as cut whenever its floor is above the settled watermark | Seeds 11215, 502784 and 7719016 fail: a rewound watermark looks the same. The history now records that its size limit set the floor |
| Let a stored position restart the age, as after a hole | Seed 50041462 fails: the log had refuted that position |

[A model-run review](../test-review-verdicts.md) reopened this: only a full pool sets `cutPosition`. A real agent first cuts its history in `HistoryTrimmer.forceTrim`, and by reading the false finding remains there. The former test took that path, and must return with the fix.
The checker's allowance also accepts any undecidable group of several keys, not only one that has the key.
