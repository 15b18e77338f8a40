# indexes-9: responses reach 24 MiB instead of about 4 MiB

- IDs: indexes-9
- Status: fixed
- Test: OverloadTest.boundsResponsesWithEscapedCharacters

Found by a model-run test of 73584b5f. Text that the sink had written as `\uXXXX` made pages six times too large.

**Cause.** Sizes were estimated from the parsed source.

**Fix.** Both estimates assume that every character outside ASCII is escaped.

**Cost.** Smaller pages for such text, which also counts up to three times toward `scrub_max_rate`.
