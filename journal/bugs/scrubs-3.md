# scrubs-3: lowering ignore_above of a nested keyword makes a searchable document corrupt

- IDs: scrubs-3
- Status: fixed
- Test: MappingTest.acceptsNestedValueThatWasIndexedBeforeIgnoreAboveWasLowered

Found by a model-run test. A term query found the `corrupt` document of the fault case `nested-lowered-ignore-above`.

**Cause.** Nested fields had no term probes, so the present mapping judged earlier writes.

**Fix.** `TermProbes` probes them with nested sort keys, as in scrubs-1.

**Cost.** One more search for each 250 distinct longest values of nested keywords that have values of several lengths.
