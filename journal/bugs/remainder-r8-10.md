# remainder-r8-10: A copy is `UNKNOWN` if it stores the other legal reading of an omitted JSON Schema property, or of a `float` that is rounded twice

- IDs: remainder-r8-10
- Severity: C
- Status: open
- Test: expected to fail: AmbiguousSinkTest.acceptsEitherReadingOfOmittedProperty

It remains of [field-r7-2](field-r7-2.md) and [indexes-r7-14](indexes-r7-14.md), whose fixes end the false `MISSING`. Both readings should be correct.

No fix was tried. A digest has one fingerprint per key, so a view would have to choose its reading and be scanned again.
