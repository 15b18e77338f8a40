# clients-r10-7: A copy that stores Avro's `uuid` of the base type `fixed` as a UUID, and not as bytes, is `MISSING`

- IDs: clients-r10-7
- Severity: B
- Status: open, partly fixed
- Test: `SchemaStructureTest.decodesAvroByLogicalAndBaseType`
- Cases: `avro-fixed-uuid`

Found by a model-run test of b0a39f4a. 04327ffc has it too.

- **Trigger:** `uuid` on a `fixed`, `big-decimal`, or a logical type beside an application's own `connect.name`. Or `date`, `decimal` or a timestamp on a `string`, which Avro's specification says to ignore.
- **What happens:** An intact copy is `MISSING` for the first three, and `UNKNOWN` for the others.
- **Promise:** `docs/connectors/kafka.md`: a value with a schema is decoded; P2.
- **Repeats:** Each type once by itself, and once together. The control, with `date` on an `int`, passes.
- **Cause (read):** `AvroDecoder.convertSchema` has no entry for the first two, prefers any `connect.name`, and never reads the base type.

**Fix.** `big-decimal` is decoded, and a logical type on another base type is ignored. The `connect.name` was fixed with [field-r7-11](field-r7-11.md).

**What remains.** A `uuid` on a `fixed` stays bytes. Decoding it would make a sink that stores the 16 bytes `MISSING`, which is right today, and no option restores that form. It needs a second reading of the record, and was not built.
