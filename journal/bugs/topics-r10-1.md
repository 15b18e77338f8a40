# topics-r10-1: A valid JSON Schema record is undecodable if only a member's type, or a condition that is not evaluated, selects its branch

- IDs: topics-r10-1
- Severity: C
- Status: open
- Test: none yet
- Cases: `json-schema-member-types`, `json-schema-condition`

Found by a model-run test of 3d0958bf. It is a regression: 04327ffc passes both cases.

- **Trigger:** A `oneOf` has two objects whose member `value` is an array in the first and a string in the second. Or an `if` with `minimum` selects between them. A record has the string.
- **What happens:** The intact sink is `UNKNOWN` (`undecodable_record`): "the value of 'detail' does not fit its schema". The schema has no logical type.
- **Promise:** SR1; `docs/connectors/kafka.md`: records are not validated.
- **Repeats:** 2 of 2 for each case. Both controls, whose records fit the first branch, pass.
- **Cause (read):** `Unions.scoreBranch` compares neither the members' types nor `minimum`, so the first branch wins. `ValueDecoder.decodeBaseType` then requires an array.
  The choice among branches came with 50240a03, and `if` with f448fb95.
