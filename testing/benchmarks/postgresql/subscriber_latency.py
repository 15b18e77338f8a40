#!/usr/bin/env python3
"""Measures what a copy agent adds to a logical subscriber's apply latency, and prints a JSON line.

A primary with 2M rows gets updates in open loop. A latency counts from the update to its trigger on a subscriber.
Of two equal subscribers one is never audited, so it shows what the same writes take without an agent. The other has a
copy agent in the first of three windows. `change_percent` compares the ratio of their p99 in that window with the ratio
in the other two, and `control_percent` those two with each other. Needs Linux. The primary, each subscriber and the auditor get a
quarter of the cores, and at most four. The servers' files are in TMPDIR.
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
from pathlib import Path

from compare import (
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    ROW_COUNT,
    SCHEMA,
    UPDATES_PER_SECOND,
    Server,
    execute_concurrently,
    find_free_port,
    start_process,
    wait_until,
)
from start_latency import use_cores

OFF_SECONDS = 20
ON_SECONDS = 80  # Two periods of the scrub.

NOW_MICROS = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint"
RECORDER = f"""
CREATE UNLOGGED TABLE applied (written_micros bigint, applied_micros bigint)
CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.applied VALUES (NEW.ver, {NOW_MICROS}); RETURN NULL; END $$
CREATE TRIGGER record AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record()
ALTER TABLE t ENABLE REPLICA TRIGGER record
"""


def enable_checks(subscriber):
    """Runs the statements of the manual, so that the scrub checks pages and indexes."""
    section = (PROJECT_DIRECTORY / "docs/connectors/postgresql.md").read_text().split("### Page and index checks")[1]
    script = "CREATE ROLE catchup;" + section.split("```sql")[1].split("```")[0]
    subscriber.execute_sql(script.replace("\n", " "))


def write_configuration(primary, subscriber, scrub_period):
    """Returns the URL of the verdict."""

    def describe_table(server, **options):
        url = f"postgresql://postgres@127.0.0.1:{server.port}/postgres"
        return {"connector": "postgresql", "options": {"url": url, "table": "t", **options}}

    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(4)]
    copy = {"view": "subscriber", "watermark_source": "subscription", **describe_table(subscriber)}
    configuration = {
        "cluster": "benchmark",
        "monitors": [{"name": "m", "http_address": addresses[0], "raft_address": addresses[1]}],
        "source": describe_table(primary, bulk_read_mib_per_second=100_000, scrub_period="1h"),
        "views": {"subscriber": {"watermark": "contiguous", "scrub_period": scrub_period}},
        "agents": [
            {"name": "source", "address": addresses[2], "source": True},
            {"name": "copy", "address": addresses[3], "copies": [copy]},
        ],
    }
    Path("catchup.yaml").write_text(json.dumps(configuration))
    return f"http://{addresses[0]}/api/v1/status/subscriber/0"


def fetch_verdict(url):
    try:
        with urllib.request.urlopen(url) as response:
            return json.load(response)
    except OSError:
        return {}


def use_quarter(index):
    count = min(4, len(os.sched_getaffinity(0)) // 4)
    return use_cores(slice(index * count, (index + 1) * count))


def start_node(stack, arguments, role, name):
    with use_quarter(3):
        return start_process(stack, [arguments.auditor / "catchup", role, "--config", "catchup.yaml", "--node", name])


def start_workload(stack, arguments):
    servers = []
    for index, name in enumerate(["primary", "subscriber", "reference"]):
        with use_quarter(index):
            servers.append(Server(stack, name))
    primary, subscriber, _ = servers
    execute_concurrently(servers, SCHEMA)
    for server in servers[1:]:
        server.execute_sql(
            f"{RECORDER}CREATE SUBSCRIPTION {server.name} CONNECTION 'host=127.0.0.1 port={primary.port} user=postgres'"
            " PUBLICATION p WITH (copy_data = false)"
        )
    if arguments.checks:
        enable_checks(subscriber)
    Path("load.sql").write_text(f"\\set id random(1, {ROW_COUNT})\nUPDATE t SET ver = {NOW_MICROS} WHERE id = :id\n")
    with use_quarter(0):
        options = f"-n -M prepared -f load.sql -c 16 -R {arguments.rate} -T 3600".split()
        start_process(stack, [PROGRAM_DIRECTORY / "pgbench", *options, *primary.connection_options])
    return servers


def run_window(seconds, url):
    """Returns the window's start and end, and the statuses in it."""
    start = time.time()
    statuses = set()
    while time.time() < start + seconds:
        time.sleep(1)
        verdict = fetch_verdict(url)
        statuses.add(verdict.get("reason") or verdict.get("status"))
    return (start, time.time()), statuses


def read_percentiles(subscriber, intervals):
    condition = " OR ".join(f"written_micros BETWEEN {start * 1e6} AND {end * 1e6}" for start, end in intervals)
    query = "SELECT unnest(percentile_disc(ARRAY[0.5, 0.99]) WITHIN GROUP (ORDER BY applied_micros - written_micros))"
    return list(map(int, subscriber.execute_sql(f"{query} FROM applied WHERE {condition}").split()))


def run_benchmark(stack, arguments):
    primary, subscriber, reference = start_workload(stack, arguments)
    url = write_configuration(primary, subscriber, arguments.scrub_period)
    start_node(stack, arguments, "monitor", "m")
    start_node(stack, arguments, "agent", "source")
    agent = start_node(stack, arguments, "agent", "copy")
    wait_until(lambda: fetch_verdict(url).get("status") == "CAUGHT_UP" and fetch_verdict(url).get("storage_checked_at"))
    windows = {}
    start_cpu_seconds = subscriber.read_checker_cpu_seconds()
    windows["on"], statuses = run_window(ON_SECONDS, url)
    result = {"statuses": sorted(map(str, statuses))}
    result["server_cores"] = round((subscriber.read_checker_cpu_seconds() - start_cpu_seconds) / ON_SECONDS, 3)
    agent.terminate()
    agent.wait()
    windows["off"], _ = run_window(OFF_SECONDS, url)
    windows["control"], _ = run_window(OFF_SECONDS, url)

    def compute_ratio(*names):
        intervals = [windows[name] for name in names]
        audited, unaudited = (read_percentiles(server, intervals) for server in (subscriber, reference))
        result["_".join(names)] = {"p50_p99_micros": audited, "reference": unaudited}
        return audited[1] / unaudited[1]

    result["change_percent"] = round(100 * (compute_ratio("on") / compute_ratio("off", "control") - 1), 1)
    result["control_percent"] = round(100 * (compute_ratio("control") / compute_ratio("off") - 1), 1)
    return result


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checks", action="store_true", help="enable the page and index checks")
    parser.add_argument("--scrub-period", default="40s", help="1h leaves the cost of the change feed alone")
    parser.add_argument("--rate", type=int, default=UPDATES_PER_SECOND, help="updates per second")
    parser.add_argument("--auditor", type=Path, default=PROJECT_DIRECTORY, help="the checkout whose nodes run")
    parsed_arguments = parser.parse_args()
    subprocess.run([PROJECT_DIRECTORY / "scripts/install-servers.sh", "postgresql"], check=True)
    parsed_arguments.auditor = parsed_arguments.auditor.resolve()
    subprocess.run([parsed_arguments.auditor / "catchup", "--help"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), contextlib.ExitStack() as exit_stack:
        if os.geteuid() == 0:
            shutil.chown(".", "nobody")
        print(json.dumps(run_benchmark(exit_stack, parsed_arguments)), flush=True)
