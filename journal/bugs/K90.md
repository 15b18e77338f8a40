# K90: a dropped column or an encoded key makes a topic's view a `configuration_mismatch`

- IDs: K90
- Status: not a bug
- Test: ReportedSinkCases.namesColumnThatVolatileDefaultFilled

A model-run review found it, by reading ([public-reports-replication.md](../public-reports-replication.md#a-topics-columns)).

These are the promised answers. A topic has no events for the values that a volatile default gave earlier rows, and does not say whether a
sink should keep a dropped column. A compared column that one side lacks is `UNKNOWN`, and the manual names `excluded_columns` as the remedy.
A sink with encoded keys never matches, for which the manual promises `configuration_mismatch` and never `MISSING`. Its reason points to
`check-config --sample`, which names the option.
