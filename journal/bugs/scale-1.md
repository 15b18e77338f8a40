# scale-1: at peak load on one machine, a finding can be late

- IDs: scale-1
- Status: open while the monitors share a saturated disk
- Test: `ledgerfield.yaml`; no expected failure, since it depends on CPU and disk time

Found by model-run runs of `ledgerfield.yaml`, alternately on two commits, on one otherwise idle machine of 32 cores. Every run named all
3,030 faults, and none gave a wrong answer.

| Commit | Outcome | Fresh | Damaged record, p99 | Skip under `max_applied`, maximum | CPU of copy / source agents |
|---|---|---|---|---|---|
| 73584b5f | **Failed** on freshness; the host withheld 810 CPU seconds | 99.018% | 6.8 s | 52.2 s | 663 / 569 s |
| fb2c9733 | Passed | 100.000% | 12.8 s | 60.4 s | 679 / 553 s |
| 73584b5f | Passed | 99.995% | 5.2 s | 51.3 s | 611 / 500 s |
| fb2c9733 | **Failed**: 16 late findings | 99.905% | 18.3 s | 63.6 s | 698 / 566 s |
| 73584b5f | Passed | 100.000% | 9.5 s | 56.0 s | 579 / 480 s |
| fb2c9733 | **Failed**: the load reached 94,008 writes/s | 99.954% | 7.1 s | 52.8 s | 671 / 522 s |

All kinds of finding were delayed alike while verdicts stayed fresh. That suggests a slow commit of the monitors, which share their disk
with every store. [Later runs](../store-stalls.md#at-full-size) measured such commits of up to 3 s, and a slowest skip of 50 s.

A saturated machine also delayed commits in another way: threads [queued for the monitor's lock](../flood-cost.md#whose-requests-failed), and the leader's call waited for a store's loop once per offer.
Both are fixed. `ledgerfield.yaml` has not been run on one machine since, so whether they caused this is not shown.
