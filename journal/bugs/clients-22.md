# clients-22: explain --key refused legal keys

- IDs: clients-22
- Status: fixed
- Test: ExplainTest.explainsAnyLegalKey

Found by a model-run test of 73584b5f. `a/../b`, a long key, a control character and the empty key were rejected.

**Cause.** The HTTP server's defaults reject two dots and long lines in a query, and an empty parameter counted as absent.

**Fix.** The server allows two dots. The CLI posts a key that is long or has a control character; a longer request line was tried first, but 4 KiB is a documented limit. `key=` alone names the empty key. Two leads of the same test are fixed with it: read routes reject unknown parameters, and `5d` is no number of seconds.

**Cost.** A client that sent parameters to a route without any now gets 400.
