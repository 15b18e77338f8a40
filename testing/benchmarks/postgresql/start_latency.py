#!/usr/bin/env python3
"""Measures a primary's write latency before, during and after the snapshot of a source agent.

The launchers run alternately, and each run prints a JSON line. The workload is 2M rows and 5,000
updates/s in open loop. Needs Linux and six cores: three for the server, one for pgbench, and two for
the agent. The server's files are in TMPDIR.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from compare import (
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    ROW_COUNT,
    SCHEMA,
    UPDATES_PER_SECOND,
    Server,
    find_free_port,
    start_process,
)

RUN_COUNT = 3
WARM_UP_SECONDS = 10
BASELINE_SECONDS = 15
LOAD_SECONDS = 65
POLL_INTERVAL_SECONDS = 0.25

LOAD_SCRIPT = f"""
\\set id CASE WHEN random(1, 100) <= :hot_row_percent THEN 1 ELSE random(2, {ROW_COUNT}) END
UPDATE t SET ver = ver + 1 WHERE id = :id
"""

# The time, whether the agent has a slot, whether its feed is within 1 MB of the head, and its xmin's age.
POLL_SCRIPT = f"""
SELECT extract(epoch FROM now()), (SELECT count(*) FROM pg_replication_slots),
  (SELECT count(*) FROM pg_stat_replication WHERE pg_current_wal_lsn() - flush_lsn < 1e6),
  (SELECT coalesce(max(age(backend_xmin)), 0) FROM pg_stat_activity WHERE application_name = 'catchup')
\\watch {POLL_INTERVAL_SECONDS}
"""


@contextlib.contextmanager
def use_cores(core_slice):
    """Pins the processes that are started in the block."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[core_slice])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def write_configuration(primary):
    """Only the agent `source` is started."""
    url = f"jdbc:postgresql://127.0.0.1:{primary.port}/postgres?user=postgres"
    table = {"connector": "postgresql", "options": {"url": url, "table": "t"}}
    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(4)]
    configuration = {
        "cluster": "benchmark",
        "monitors": [{"name": "m", "http_address": addresses[0], "raft_address": addresses[1]}],
        "source": table,
        "views": {"copy": {}},
        "agents": [
            {"name": "source", "address": addresses[2], "source": True},
            {"name": "copy", "address": addresses[3], "copies": [{"view": "copy", **table}]},
        ],
    }
    Path("catchup.yaml").write_text(json.dumps(configuration))


def run_load(stack, launcher, hot_row_percent):
    with use_cores(slice(0, 3)):
        primary = Server(stack, "primary")
    primary.execute_sql(SCHEMA)
    write_configuration(primary)
    Path("load.sql").write_text(LOAD_SCRIPT)
    Path("poll.sql").write_text(POLL_SCRIPT)
    with use_cores(slice(3, 4)):
        options = f"-n -M prepared -f load.sql -c 16 -R {UPDATES_PER_SECOND} -T {LOAD_SECONDS} --log".split()
        options.append(f"--define=hot_row_percent={hot_row_percent}")
        load = start_process(stack, [PROGRAM_DIRECTORY / "pgbench", *options, *primary.connection_options])
        options = ["-XAtq", "-f", "poll.sql", "-o", "poll.log"]
        start_process(stack, [PROGRAM_DIRECTORY / "psql", *options, *primary.connection_options])
    time.sleep(WARM_UP_SECONDS + BASELINE_SECONDS)
    with use_cores(slice(4, 6)):
        start_process(stack, [launcher, "agent", "--config", "catchup.yaml", "--node", "source"])
    if load.wait():
        raise RuntimeError(f"pgbench failed with exit code {load.returncode}")


def read_writes():
    """Yields the scheduled start of each write in seconds, and its latency from then in milliseconds."""
    for line in next(Path().glob("pgbench_log.*")).read_text().splitlines():
        _, _, latency_micros, _, end_seconds, end_micros, _ = map(int, line.split())
        yield end_seconds + (end_micros - latency_micros) / 1e6, latency_micros / 1e3


def summarize_run():
    polls = [tuple(map(float, line.split("|"))) for line in Path("poll.log").read_text().split()]
    snapshot_start = next(seconds for seconds, has_slot, _, _ in polls if has_slot)
    snapshot_end = next(seconds for seconds, _, is_at_head, _ in polls if is_at_head)
    writes = list(read_writes())

    def summarize_window(start, end):
        latencies = sorted(latency for seconds, latency in writes if start <= seconds < end)
        return {f"p{percent}_ms": latencies[len(latencies) * percent // 100] for percent in (50, 99)}

    return {
        "snapshot_seconds": round(snapshot_end - snapshot_start, 1),
        "max_xmin_age": int(max(age for *_, age in polls)),
        "before": summarize_window(snapshot_start - BASELINE_SECONDS, snapshot_start),
        "during": summarize_window(snapshot_start, snapshot_end),
        "after": summarize_window(snapshot_end, float("inf")),
    }


def run_benchmark(launchers, hot_row_percent):
    subprocess.run([PROJECT_DIRECTORY / "scripts/install-servers.sh", "postgresql"], check=True)
    for launcher in launchers:
        subprocess.run([launcher, "--help"], check=True, stdout=subprocess.DEVNULL)
    for launcher in launchers * RUN_COUNT:
        with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
            if os.geteuid() == 0:
                shutil.chown(".", "nobody")
            with contextlib.ExitStack() as stack:
                run_load(stack, launcher, hot_row_percent)
            result = {"launcher": str(launcher), **summarize_run(), "load_average": round(os.getloadavg()[0])}
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", nargs="+", type=Path, help="the `catchup` script of each checkout")
    parser.add_argument("--hot-row-percent", type=int, default=30, help="the share of updates that go to one row")
    arguments = parser.parse_args()
    run_benchmark([launcher.resolve() for launcher in arguments.launchers], arguments.hot_row_percent)
