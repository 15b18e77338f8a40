# tools-7: the pause of a removed view cannot be removed by name

- IDs: tools-7
- Status: fixed
- Test: OperatorRequestTest.removesThePauseOfARemovedView

Found by a model-run test of 959d1bfd. `throttle resume --view` exited with 3.

**Cause.** An unknown view got 404 for every mode.

**Fix.** `off` is accepted for any view that has a throttle.

**Cost.** None.
