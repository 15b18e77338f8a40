# limits-r10-3: An intact document is `corrupt` if the normalizer of an OpenSearch `wildcard` field removes its whole value, or a `*`, `?` or `\` in it

- IDs: limits-r10-3
- Severity: B
- Status: open
- Test: the cases
- Cases: `stripped-wildcard-target`, `stripped-wildcard-field`

Found by a model-run test of 3d0958bf, in two of two runs of each form. It is another trigger of [clients-r10-5](clients-r10-5.md), and breaks P2 and V8.
For a compared field, 18d487a9 and 04327ffc have it too. For a target of `copy_to` it is a regression, by reading of 5d2b63e8: both say `CAUGHT_UP`.

The normalizer keeps only letters and digits. Documents with `-`, `a*b`, `a?`, `C:\dir\x` or a lone emoji are `corrupt`, although the present mapping has just indexed them. The control has `a-b` and `N/A`.
A `keyword` with the same normalizer passed. With a normalizer that only trims and folds, only a lone NUL character failed.

**Cause (read, for the empty result).** No term query finds the empty string in this type, and `Mapping.streamAnalyzedValues` skips only the values that are blank before the normalizer.
For the other values it is a guess that the query escapes them before it normalizes them.
