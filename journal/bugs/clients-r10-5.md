# clients-r10-5: An empty string in an OpenSearch `wildcard` field with a normalizer makes an intact document `corrupt`

- IDs: clients-r10-5
- Severity: B
- Status: fixed
- Test: `TermCheckTest.acceptsEmptyValueOfNormalizedWildcard`
- Cases: `empty-normalized-wildcard`

Found by a model-run test of 18d487a9. 04327ffc has it too.

- **Trigger:** A document has `""` in a field of the type `wildcard` with a `normalizer`.
- **What happens:** The view is `MISSING`, and writing the document again cannot repair it.
- **Promise:** P2, V8.
- **Repeats:** 2 of 2. The control, with another value, passes.
- **Cause (read):** `TermCheck` asks for each normalized value by a term query, and this type has no term for the empty string.

**Fix.** A blank value of a `wildcard` field gets only the `exists` probe.
