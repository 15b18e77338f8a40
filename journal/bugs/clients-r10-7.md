# clients-r10-7: Some logical types of Avro are not decoded, and one on another base type is not ignored

- IDs: clients-r10-7
- Severity: B
- Status: open
- Test: none
- Cases: `avro-logical-types`

Found by a model-run test of b0a39f4a. 04327ffc has it too.

- **Trigger:** `uuid` on a `fixed`, `big-decimal`, or a logical type beside an application's own `connect.name`. Or `date`, `decimal` or a timestamp on a `string`, which Avro's specification says to ignore.
- **What happens:** An intact copy is `MISSING` for the first three, and `UNKNOWN` for the others.
- **Promise:** `docs/connectors/kafka.md`: a value with a schema is decoded; P2.
- **Repeats:** Each type once by itself, and once together. The control, with `date` on an `int`, passes.
- **Cause (read):** `AvroDecoder.convertSchema` has no entry for the first two, prefers any `connect.name`, and never reads the base type.
