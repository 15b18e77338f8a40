# stores-11: the example plugin reports intact non-ASCII keys under the C locale

- IDs: stores-11
- Status: fixed
- Test: fault case example-plugin-locale

Found by a model-run test of 73584b5f. `Zürich.json` was `absent`, and a garbled key `unexpected`.

**Cause.** Java decodes file names with the locale's encoding.

**Fix.** The key comes from the file's URI, which encodes the name's bytes.

**Cost.** None. No unit test shows it, because the encoding is fixed when a JVM starts.
