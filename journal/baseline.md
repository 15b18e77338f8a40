# Baseline

The baseline is commit `4d6660a`, the first that passed `scenarios/ledgerfield.yaml`. To restore its tag in a clone that
lacks it: `git tag baseline 4d6660a`.

Three runs of `catchup testbed run scenarios/ledgerfield.yaml`, each alone on a 32-vCPU AMD EPYC virtual machine that also
ran the brokers, the copies and the checker. Each reached 100,000 writes/s, named all 3,030 faults and gave no wrong
verdict. **Run 1 failed the freshness check**, which asks for 99.9%; its host withheld the most processor time.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Checker | failed | passed | passed |
| Fresh verdicts | 98.023% | 99.973% | 99.988% |
| Time that the vCPUs waited for the host (s) | 411 | 100 | 10 |
| Engine damage: p50 / p99 / max (s) | 3.0 / 7.5 / 10.3 | 2.6 / 6.2 / 16.0 | 2.6 / 4.9 / 5.7 |
| Skip, `contiguous` | 3.0 / 7.6 / 9.0 | 2.6 / 4.9 / 5.7 | 2.4 / 4.0 / 5.6 |
| Skip, `max_applied` | 47.7 / 50.6 / 52.0 | 47.5 / 50.1 / 50.8 | 47.4 / 49.2 / 50.8 |

Usage of all processes of a role, except that the RSS is that of its largest process:

| Role | Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 3 source agents | CPU (s) | 629 | 554 | 525 |
| | Peak RSS (MB) | 8,080 | 7,989 | 7,977 |
| | Sent / received (MB) | 366 / 11,357 | 408 / 11,494 | 415 / 11,588 |
| 8 copy agents | CPU (s) | 649 | 608 | 563 |
| | Peak RSS (MB) | 2,807 | 2,720 | 2,606 |
| | Sent / received (MB) | 1,273 / 231 | 1,418 / 257 | 1,437 / 260 |
| 3 monitors | CPU (s) | 437 | 423 | 406 |
| | Peak RSS (MB) | 2,195 | 2,228 | 2,164 |
| | Sent / received (MB) | 4,729 / 1,018 | 5,177 / 1,146 | 5,280 / 1,161 |
| Copy hosts, brokers, runner | CPU (s) | 2,021, 765, 620 | 2,001, 916, 616 | 1,977, 1,007, 596 |

The monitors' traffic is mostly the checker's listings. [peak-load.md](peak-load.md) tells what made this commit pass.
