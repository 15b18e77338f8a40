# K91: a large store is `scrub_overdue` by default

- IDs: K91
- Status: not a bug
- Test: ScrubScheduleTest.advisesHigherRateOnlyIfLimitDelaysScrub

Listed by a model-run review of the code: over 27 GiB per host, about 2M PostgreSQL rows, or 2M OpenSearch documents without `data_path`.

**Evidence.** The answer is true, and is the documented one for an exhausted resource: not every byte was checked in time. The default `scrub_max_rate` is already 1 GiB/s. A higher one would take the store's disk bandwidth (P5), and a longer default period would report `CAUGHT_UP` beyond P2's minute. Only the operator can choose, and the verdict's detail names the option and the value. The limit on scale is real.
