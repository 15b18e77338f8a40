# indexes-25: after the agent's restart, loss in an idle store without a WAL is lag

- IDs: indexes-25
- Status: fixed
- Test: ExternalWatermarkCopyTest.restoresReleasedWatermarkIfCheckpointHasOne

Found by a model-run test of 73584b5f. Fifty damaged records stayed `LAGGING`.

**Cause.** A new reader began with no released watermark, and an idle store gave no proof for another.

**Fix.** The checkpoint holds the released watermarks, and a reopened reader takes over those of its predecessor. A change of a watermark alone now makes a checkpoint due.

**Cost.** A versioned, optional section at the end of a copy's checkpoint, which the previous release ignores.
