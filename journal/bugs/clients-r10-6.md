# clients-r10-6: Logical types are not decoded behind `$id` or `$anchor`, in tuples, and in some other structures of a JSON Schema

- IDs: clients-r10-6
- Severity: B
- Status: fixed
- Test: `SchemaStructureTest.decodesJsonSchema`, `RegistryFormatTest.findsTypeAndDefaultInEachStructureOfJsonSchema`
- Cases: `json-schema-structures`

Found by a model-run test of b0a39f4a, as further triggers of the kind of field-r7-11. 04327ffc has it too.

- **Trigger:** A type of Kafka Connect is behind a reference to an anchor or an `$id`, in a tuple, an array without a single `type`, `patternProperties`, `additionalProperties` beside `properties`, or a `oneOf` beside `properties`.
- **What happens:** The copy that holds the decoded value is `MISSING`.
- **Promise:** `docs/connectors/kafka.md`: a value with a schema is decoded; P2.
- **Repeats:** Each structure once by itself, and once all but `patternProperties` together. The control, with a JSON pointer, passes.
- **Cause (read):** `JsonSchemaDecoder.Converter` skips these keywords.

**Fix.** That of [field-r7-11](field-r7-11.md), which was written meanwhile, covers all but a `type` with several entries. Such a schema now has the type that its keywords imply, for the values that fit it.
