# web-5: the UI applied a filter to the next page, and dropped a draft

- IDs: web-5, web-7
- Status: fixed
- Test: WebUiScreensTest.keepsDraftOfClosedFindingAndDropsFilterOfLeftPage

Found by a model-run test of 73584b5f in Chromium. Going back from an edited filter opened another shard; a note's draft vanished when its finding closed.

**Cause.** Chromium reports a change when it removes an edited input. The form was drawn only for an open finding.

**Fix.** A filter applies only to the page that drew it. The form stays while it has a draft.

**Cost.** None.
