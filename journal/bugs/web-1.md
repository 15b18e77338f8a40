# web-1: the demo refuses to start

- IDs: web-1
- Status: fixed
- Test: ScenarioIT.printsThreeAnswersInDemo

Found by a model-run test of 73584b5f. `./catchup demo` demanded 196 GB.

**Cause.** The demo runs until Ctrl-C, which its scenario states as 300 days. Its copy hosts wrote the checker's journal all that time, although the demo has no checker. The disk check was right.

**Fix.** An indefinite run writes no journal, and limits each source agent's history to 512 MiB, since its dead copy would keep 8 GiB. The check is unchanged otherwise.

**Cost.** One more end-to-end test.
