# tools-4: a slowdown stretches gap_timeout for a hot key

- IDs: tools-4
- Status: fixed
- Test: BacklogTest.agesARewrittenKeyByTheIntervalOfASlowdown

Found by a model-run test of 959d1bfd. Under `throttle slow --interval 8s`, a finding took 94 s.

**Cause.** A round aged a rewritten key by at most the configured interval or a tenth of `gap_timeout`.

**Fix.** The limit follows the slowdown's interval.

**Cost.** None.
