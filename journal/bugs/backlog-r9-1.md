# backlog-r9-1: After both source agents of a PostgreSQL shard were down for over 30 s, their paced catch-up can delay a finding beyond 60 s

- IDs: backlog-r9-1
- Severity: C
- Status: open; found by reading
- Test: none that fails; BacklogPacerTest shows the pace
- Cases: none

A model-run review derived it from [the pace of a backlog](../postgresql-backlog.md), which is 1.5 times its write rate, so a catch-up takes up to twice the outage. The verdict is `UNKNOWN` meanwhile.
A faster pace delays the primary's writes more ([K67](K67.md)), and this one is still over P5's limit.
