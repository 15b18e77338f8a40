# indexes-4: searchability is not tested for several field types

- IDs: indexes-4
- Status: fixed
- Test: MappingTest.probesFieldOfEachType

Found by a model-run test of 73584b5f. A value that was stored before its `match_only_text` field was mapped was `CAUGHT_UP`.

**Cause.** The list of probed types lacked them.

**Fix.** Fifteen more types are probed, each with a test. Vector, join and other plugin types remain under K10.

**Cost.** One more clause for each such field.
