#!/usr/bin/env python3
"""Audits one server with many shards under write load, and prints a JSON line for each measured minute.

Two source agents follow the server, and a third agent its logical subscriber. The first read runs at
FIRST_READ_MIB_PER_SECOND; a reload then restores the default. Needs Linux. The servers' files are in TMPDIR,
about 40 GB with the defaults.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

from compare import (
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    Server,
    execute_concurrently,
    find_free_port,
    read_cpu_seconds,
    start_process,
)

FIRST_READ_MIB_PER_SECOND = 500
ROWS_PER_TRANSACTION = 20
MEASURED_SECONDS = 60
TIMEOUT_SECONDS = 900
NODES = {"monitor": "monitor", "source-a": "agent", "source-b": "agent", "copy": "agent"}


def format_schema(shard_count, shard_row_count):
    tables = "".join(
        f"""
CREATE TABLE t{shard} (id bigint NOT NULL, ver bigint NOT NULL, body text NOT NULL) WITH (fillfactor = 90)
INSERT INTO t{shard} SELECT i, 0, left(repeat(md5(i::text), 8), 240) FROM generate_series(1, {shard_row_count}) i
ALTER TABLE t{shard} ADD PRIMARY KEY (id)"""
        for shard in range(shard_count)
    )
    return f"{tables}\nCREATE PUBLICATION p FOR ALL TABLES\nVACUUM (FREEZE, ANALYZE)"


def start_load(stack, primary, arguments):
    """Shard 0 gets the most writes. Row 1 of each shard is left to the fault."""
    last_id = arguments.rows // arguments.shards - ROWS_PER_TRANSACTION
    Path("load.sql").write_text(
        f"\\set shard random_exponential(0, {arguments.shards - 1}, 3)\n\\set id random(2, {last_id})\n"
        f"UPDATE t:shard SET ver = ver + 1 WHERE id >= :id AND id < :id + {ROWS_PER_TRANSACTION}\n"
    )
    options = f"-n -f load.sql -c 8 -R {arguments.writes_per_second // ROWS_PER_TRANSACTION} -T 86400".split()
    start_process(stack, [PROGRAM_DIRECTORY / "pgbench", *options, *primary.connection_options])


def create_configuration(primary, subscriber, shard_count):
    def describe_tables(server):
        url = f"postgresql://postgres@127.0.0.1:{server.port}/postgres"
        return {"connector": "postgresql", "options": {"url": url, "table": "t{shard}"}}

    def create_address():
        return f"127.0.0.1:{find_free_port()}"

    copy = {"view": "subscriber", "watermark_source": "subscription", **describe_tables(subscriber)}
    return {
        "cluster": "benchmark",
        "monitors": [{"name": "monitor", "http_address": create_address(), "raft_address": create_address()}],
        "source": {"shards": shard_count, **describe_tables(primary)},
        "views": {"subscriber": {"watermark": "contiguous", "scrub_period": "20m"}},
        "agents": [
            {"name": "source-a", "address": create_address(), "source": True},
            {"name": "source-b", "address": create_address(), "source": True},
            {"name": "copy", "address": create_address(), "copies": [copy]},
        ],
    }


class Cluster:
    def __init__(self, stack, configuration):
        self.configuration = configuration
        self.set_source_option("bulk_read_mib_per_second", FIRST_READ_MIB_PER_SECOND)
        self.process_ids = {
            name: start_process(stack, [PROJECT_DIRECTORY / "catchup", role, "--config", "catchup.yaml", "--node", name]).pid
            for name, role in NODES.items()
        }

    def set_source_option(self, name, value):
        self.configuration["source"]["options"][name] = value
        Path("catchup.yaml").write_text(json.dumps(self.configuration))

    def fetch_json(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.configuration['monitors'][0]['http_address']}/api/v1/{path}") as response:
            return json.load(response)

    def fetch_verdicts(self):
        return self.fetch_json("status?limit=1000")["verdicts"]

    def is_healthy(self):
        is_caught_up = all(verdict["status"] == "CAUGHT_UP" for verdict in self.fetch_verdicts())
        return is_caught_up and self.fetch_json("nodes")["degraded_shards"] == []


def wait_until(condition):
    """Returns the seconds until `condition` is true. A monitor that does not answer counts as false."""
    start = time.monotonic()
    while time.monotonic() - start < TIMEOUT_SECONDS:
        with contextlib.suppress(OSError):
            if condition():
                return round(time.monotonic() - start, 1)
        time.sleep(0.2)
    raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")


def measure_minute(cluster, primary):
    def read_counters():
        cpu_seconds = {f"{name}_cores": read_cpu_seconds(process_id) for name, process_id in cluster.process_ids.items()}
        write_count = int(primary.execute_sql("SELECT sum(n_tup_upd) FROM pg_stat_user_tables"))
        return {**cpu_seconds, "primary_cores": primary.read_checker_cpu_seconds(), "writes_per_second": write_count}

    start, start_counters, verdicts = time.monotonic(), read_counters(), []
    while time.monotonic() - start < MEASURED_SECONDS:
        verdicts += cluster.fetch_verdicts()
        time.sleep(0.5)
    counters, seconds = read_counters(), time.monotonic() - start
    ages = sorted(verdict["age_seconds"] for verdict in verdicts)
    return {
        **{name: round((value - start_counters[name]) / seconds, 2) for name, value in counters.items()},
        "statuses": Counter(verdict["reason"] or verdict["status"] for verdict in verdicts),
        "age_seconds": {"p50": ages[len(ages) // 2], "p99": ages[len(ages) * 99 // 100], "max": ages[-1]},
        "slots": int(primary.execute_sql("SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'catchup%'")),
        "load_average": round(os.getloadavg()[0]),
    }


def print_result(**result):
    print(json.dumps(result), flush=True)


def run_benchmark(stack, arguments):
    primary, subscriber = Server(stack, "primary"), Server(stack, "subscriber")
    execute_concurrently([primary, subscriber], format_schema(arguments.shards, arguments.rows // arguments.shards))
    primary.execute_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '10GB'\nSELECT pg_reload_conf()")
    subscriber.execute_sql(
        f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={primary.port} user=postgres' PUBLICATION p"
        " WITH (copy_data = false)"
    )
    start_load(stack, primary, arguments)
    cluster = Cluster(stack, create_configuration(primary, subscriber, arguments.shards))
    print_result(first_verdict_seconds=wait_until(cluster.is_healthy))
    cluster.set_source_option("bulk_read_mib_per_second", None)
    wait_until(lambda: not cluster.is_healthy())
    print_result(reload_seconds=wait_until(cluster.is_healthy))
    for _ in range(arguments.minutes):
        print_result(**measure_minute(cluster, primary))
    subscriber.execute_sql(f"DELETE FROM t{arguments.shards - 1} WHERE id = 1")
    detection_seconds = wait_until(lambda: cluster.fetch_json("findings")["findings"])
    findings = cluster.fetch_json("findings?state=all")["findings"]
    print_result(detection_seconds=detection_seconds, findings=[(each["shard"], each["first_key"]) for each in findings])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=32)
    parser.add_argument("--rows", type=int, default=16_000_000, help="in all shards together")
    parser.add_argument("--writes-per-second", type=int, default=30_000)
    parser.add_argument("--minutes", type=int, default=3)
    parsed_arguments = parser.parse_args()
    subprocess.run([PROJECT_DIRECTORY / "scripts/install-servers.sh", "postgresql"], check=True)
    subprocess.run([PROJECT_DIRECTORY / "catchup", "--help"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), contextlib.ExitStack() as exit_stack:
        if os.geteuid() == 0:
            shutil.chown(".", "nobody")
        run_benchmark(exit_stack, parsed_arguments)
