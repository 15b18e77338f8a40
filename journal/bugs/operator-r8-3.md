# operator-r8-3: A monitor without `--node`, or with its own `data_directory`, cannot restart while it is being removed, although the quorum may need it

- IDs: operator-r8-3
- Severity: E
- Status: open, fixed for a monitor that is started with `--node` and has the default data directory
- Test: MembershipTest.replacesTheOnlyMonitorAlthoughItRestartsWithTheNewFile
- Cases: none

Found by a model-run test of 04327ffc. It breaks the steps for a new `raft_address` in `docs/monitors.md`, under one crash. The case failed 2 of 2 times, and its control passed 1 of 1.

The file replaces m0 by n0, and m0 restarts before it has left the members. It exits with "no monitor is named 'm0'", as it would at every later start. n0 answers `no_quorum`, and advises starting
m0 with an empty data directory. That fails in the same way, and would discard the only log.

**Cause, by reading.** `NodeSelector` knows only the file's monitors, and `ReplicaSupervisor.runStep` starts no replica that the file lacks. The same should hold whenever the monitors that are
removed are needed for a majority.

**Fix.** A monitor saves its addresses in its data directory (`SavedAddresses`). If the file lacks the name that `--node` gives, it starts from those, unless its log is empty or does not list it.
Two changes of the file would not have helped, since the removal from two members needs both.

**What remains.** It needs `--node`, and a data directory beside that of a listed monitor. Otherwise the file must list it again. A running monitor that the file lacks still does not reopen a replica that has failed.

**Cost.** One small file. A removed monitor that is started again answers `no_quorum` instead of exiting.
