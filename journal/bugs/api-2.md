# api-2: recheck of a closed finding ignores keys that were written again

- IDs: api-2
- Status: fixed
- Test: FindingCommandsTest.rechecksKeysOfClosedFindingAtTheirLaterPositions

Found by a model-run test of 5809c129. It exited with 0 while nine of ten records were absent again.

**Cause.** It looked for the keys other than the first in their former position range.

**Fix.** A closed finding of several records is `repaired` only if its view-shard has no gap, apart from earlier findings of one record.

**Cost.** Such a recheck is `unknown` while other gaps are open.
