# simulation-2: a source agent trims history that a copy needs

- IDs: simulation-2
- Status: fixed
- Test: HistoryTrimmerTest.keepsHistoryForCopyWithoutReportUntilSizeLimit

Found by the simulation, seed 206424. The only source agent that knew a copy's watermark died, and the copy's agent was
cut off for `history_retention`.

**Cause.** The other source agent took a view without a report to need no history.

**Fix.** A view with a configured copy of the shard holds the whole history until it reports, or until
`history_max_size` drops entries.

**Cost.** A configured copy whose agent never starts lets the history grow to `history_max_size` once per start of a
source agent.
