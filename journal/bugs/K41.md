# K41: on four cores, a repaired bit flip once closed 14 s late

- IDs: K41
- Status: open, the record was not kept; not reproduced
- Test: none: no cause or trigger is known

Found by a model-run `bit-flips.yaml`, in one of eight runs. A finding of `replica-a` was listed 14 s after its repair.

**Cause.** Unknown. On an [overloaded machine](K76.md), that scenario has since failed on freshness alone, with no late closure.

At 92541931, one model-run `bit-flips.yaml` passed on four cores that it shared with unit tests: no late closure, and the slowest flip after 21.5 s.
