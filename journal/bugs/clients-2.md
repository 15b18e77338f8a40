# clients-2: check-config --sample passed a copy that was 90% corrupt

- IDs: clients-2
- Status: fixed
- Test: ProjectionSamplerTest.findsDifferenceOnlyOnceSlowSourceReachesHead

Found by a model-run test of 73584b5f. With a shard that took over 5 s to read, every differing record was left out, and the exit code was 0.

**Cause.** The read of the source ended after a fixed 5 s, and no key then counted as latest.

**Fix.** The source is read to its head within half of `--timeout`. If it does not get there, the command exits with 3.

**Cost.** The command takes longer on a large shard.
