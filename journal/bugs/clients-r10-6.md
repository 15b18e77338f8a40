# clients-r10-6: Logical types are not decoded behind `$id` or `$anchor`, in tuples, and in some other structures of a JSON Schema

- IDs: clients-r10-6
- Severity: B
- Status: open
- Test: none
- Cases: `json-schema-structures`

Found by a model-run test of b0a39f4a, as further triggers of the kind of field-r7-11. 04327ffc has it too.

- **Trigger:** A type of Kafka Connect is behind a reference to an anchor or an `$id`, in a tuple, an array without a single `type`, `patternProperties`, `additionalProperties` beside `properties`, or a `oneOf` beside `properties`.
- **What happens:** The copy that holds the decoded value is `MISSING`.
- **Promise:** `docs/connectors/kafka.md`: a value with a schema is decoded; P2.
- **Repeats:** Each structure once by itself, and once all but `patternProperties` together. The control, with a JSON pointer, passes.
- **Cause (read):** `JsonSchemaDecoder.Converter` skips these keywords.
