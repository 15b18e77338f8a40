# field-r7-11: Under one legal structure of a registered schema, logical types are not decoded

- IDs: field-r7-11
- Severity: B
- Status: fixed
- Test: `SchemaStructureTest`, `AvroFormatTest.decodesEachTypeInUnions`, `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema`

Found by a model-run test of 04327ffc.

- **Kind of fault:** Under one legal structure of a registered schema, logical types are not decoded. An intact copy is `MISSING` or `UNKNOWN` (KA1, SR1)

**Fix.** The input was held back. Types are now found in Avro's unions, also of rows, and in JSON Schema's `allOf`, `oneOf`, `anyOf`, `additionalProperties`, untyped objects
and escaped pointers. The original case was not rerun.

**The matrix.** `SchemaStructureTest` then put a date into 49 structures of the three formats, and 28 failed. One was Avro's: a `connect.name` of the user's own hid the `logicalType`. The others were JSON Schema's:
references by `$id`, anchor or relative name; tuples; undeclared and patterned members; `if`; a union beside properties; and a property that two parts of a schema both describe.
All pass now. Of a condition, only types, `required`, `const` and `enum` are evaluated. The held-back input itself has still not been run.
