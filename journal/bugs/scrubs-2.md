# scrubs-2: a scaled_float multi-field with ignore_malformed makes an intact document corrupt

- IDs: scrubs-2
- Status: fixed
- Test: MappingTest.acceptsWhatTheMappingOfMultiFieldOmits

Found by a model-run test. The price "on request" was `corrupt` in the fault case `malformed-scaled-float`.

**Cause.** 6fcbe6b6 assumed that `_ignored` lists every malformed value. It lists none of this type.

**Fix.** `MappedField.mayOmitValue` accepts for this type what is no finite number, and any string if the field has `coerce: false`. The index setting `index.mapping.coerce` is not read.

**Cost.** None.
