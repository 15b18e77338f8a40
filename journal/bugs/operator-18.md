# operator-18: a monitor needs a variable that only a copy's options refer to

- IDs: operator-18
- Status: fixed
- Test: ConnectorOptionsTest.loadsOnAMonitorWithoutAnyReferencedValue

Found by a model-run test of 73584b5f. The monitor did not start.

**Cause.** Four readers of options did not expect an unavailable value.

**Fix.** They do.

**Cost.** None.
