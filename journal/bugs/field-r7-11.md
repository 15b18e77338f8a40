# field-r7-11: Under one legal structure of a registered schema, logical types are not decoded

- IDs: field-r7-11
- Severity: B
- Status: open, probably fixed; the input that showed it was not run again
- Test: `AvroFormatTest.decodesEachTypeInUnions`, `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema`

Found by a model-run test of 04327ffc.

- **Kind of fault:** Under one legal structure of a registered schema, logical types are not decoded. An intact copy is `MISSING` or `UNKNOWN` (KA1, SR1)

**Fix.** The input was held back. Types are now found in Avro's unions, also of rows, and in JSON Schema's `allOf`, `oneOf`, `anyOf`, `additionalProperties`, untyped objects
and escaped pointers. A reference by `$anchor` or `$id` is still not followed. The original case was not rerun.
