# web-2: the record page blamed the wrong hosts

- IDs: web-2, web-3
- Status: fixed
- Test: WebUiScreensTest.blamesOnlyTheLinkThatFailedForUnknownKey

Found by a model-run test of 73584b5f in Chromium. For an unknown key it said that every host of a view was down, or blamed the copies for dead source agents.

**Cause.** The answer for an absent key dropped the verdict that caused it, and a failed search took the reason of any verdict without evidence.

**Fix.** The first keeps its verdict and so its host. The second takes a verdict's reason only if it is that of the search, a pause or a lost quorum.

**Cost.** None.
