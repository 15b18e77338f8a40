#!/usr/bin/env python3
"""Compares catchup with pg_comparator and a count/sum query, and prints a JSON line for each.

The workload is 2M rows, 5,000 updates/s, and a logical subscriber that is 3 s behind. One run takes
about four minutes. Needs Linux, and Debian's postgresql-comparator and libdbd-pg-perl.
"""

import contextlib
import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / ".cache/servers/postgresql/bin"
ROW_COUNT = 2_000_000
UPDATES_PER_SECOND = 5000
DELAY_SECONDS = 3
DELETED_IDS = (1, 2, 3)  # The load does not update these.
WARM_UP_SECONDS = 30
MEASURED_SECONDS = 88  # Two periods of the copy's scrub.
CHECK_COUNT = 3
CHECK_INTERVAL_SECONDS = 10
TIMEOUT_SECONDS = 120
UNUSED_PORTS = iter(range(*map(int, os.environ.get("FIELD_PORTS", "10000-29999").split("-"))))

SETTINGS = (
    "-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c wal_level=logical -c shared_buffers=2GB"
    " -c max_wal_size=16GB -c checkpoint_timeout=1h -c autovacuum=off"
)

# Debian builds pg_comparator's extension for another server version. Its checksum functions are
# replaced by the server's own hashes, which the planner inlines.
SCHEMA = f"""
CREATE FUNCTION cksum4(text) RETURNS int IMMUTABLE PARALLEL SAFE RETURN hashtext($1);
CREATE FUNCTION cksum8(text) RETURNS bigint IMMUTABLE PARALLEL SAFE RETURN hashtextextended($1, 0);
CREATE TABLE t (id bigint NOT NULL, ver bigint NOT NULL, body text NOT NULL) WITH (fillfactor = 90);
INSERT INTO t SELECT i, 0, left(repeat(md5(i::text), 8), 240) FROM generate_series(1, {ROW_COUNT}) i;
ALTER TABLE t ADD PRIMARY KEY (id);
CREATE PUBLICATION p FOR TABLE t;
VACUUM (FREEZE, ANALYZE) t;
"""


def find_free_port():
    return next(port for port in UNUSED_PORTS if not is_listening(port))


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def read_cpu_seconds(process_id, of_exited_children=False):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    ticks = fields[13:15] if of_exited_children else fields[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def wait_until(condition):
    """Returns the seconds until `condition` is true."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > TIMEOUT_SECONDS:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return round(time.monotonic() - start, 2)


def start_process(stack, command):
    process = stack.enter_context(subprocess.Popen(command, stdout=sys.stderr))
    stack.callback(process.terminate)
    return process


class Server:
    def __init__(self, stack, name):
        self.name = name
        self.port = find_free_port()
        self.connection_options = ["-h", "127.0.0.1", "-p", str(self.port), "-U", "postgres", "-d", "postgres"]
        self.run_program("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "-N")
        self.run_program("pg_ctl", "start", "-l", f"{name}.log", "-o", f"-p {self.port} {SETTINGS}")
        stack.callback(self.run_program, "pg_ctl", "stop", "-m", "immediate")
        self.process_id = Path(name, "postmaster.pid").read_text().split()[0]

    def run_program(self, program, *arguments):
        launcher = PROJECT_DIRECTORY / "scripts/run-unprivileged.sh"
        command = [launcher, PROGRAM_DIRECTORY / program, "-D", self.name, *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_sql(self, script):
        command = [PROGRAM_DIRECTORY / "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", *self.connection_options]
        command += [f"--command={line}" for line in script.strip().splitlines()]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def execute_sql(self, script):
        return execute_concurrently([self], script)[0]

    def read_checker_cpu_seconds(self):
        """Sums catchup's backends and all exited ones. Those of the load and the subscription live on."""
        process_ids = self.execute_sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'catchup'")
        try:
            live_seconds = sum(read_cpu_seconds(process_id) for process_id in process_ids.split())
        except FileNotFoundError:
            return self.read_checker_cpu_seconds()
        return live_seconds + read_cpu_seconds(self.process_id, of_exited_children=True)


def execute_concurrently(servers, script):
    processes = [server.start_sql(script) for server in servers]
    outputs = [process.communicate()[0] for process in processes]
    if any(process.returncode for process in processes):
        raise RuntimeError(f"psql failed: {script}")
    return outputs


def start_workload(stack, primary, subscriber):
    proxy_port = find_free_port()
    proxy = Path(__file__).with_name("delay_proxy.py")
    start_process(stack, [sys.executable, proxy, str(proxy_port), str(primary.port), str(DELAY_SECONDS)])
    wait_until(lambda: is_listening(proxy_port))
    execute_concurrently([primary, subscriber], SCHEMA)
    primary.execute_sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    subscriber.execute_sql(
        f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={proxy_port} user=postgres sslmode=disable"
        " gssencmode=disable' PUBLICATION p WITH (copy_data = false, create_slot = false)"
    )
    wait_until(lambda: primary.execute_sql("SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"))
    Path("load.sql").write_text(
        f"\\set id random({max(DELETED_IDS) + 1}, {ROW_COUNT})\nUPDATE t SET ver = ver + 1 WHERE id = :id\n"
    )
    options = f"-n -M prepared -f load.sql -c 16 -R {UPDATES_PER_SECOND} -T 3600".split()
    start_process(stack, [PROGRAM_DIRECTORY / "pgbench", *options, *primary.connection_options])
    time.sleep(2 * DELAY_SECONDS)


def write_configuration(primary, subscriber, http_address):
    def describe_table(server, **options):
        url = f"jdbc:postgresql://127.0.0.1:{server.port}/postgres?user=postgres"
        return {"connector": "postgresql", "options": {"url": url, "table": "t", **options}}

    copy = {"view": "subscriber", **describe_table(subscriber, watermark_source="subscription")}
    configuration = {
        "cluster": "benchmark",
        "monitors": [{"name": "m", "http_address": http_address, "raft_address": f"127.0.0.1:{find_free_port()}"}],
        "source": describe_table(primary, bulk_read_mib_per_second=100_000),
        "views": {"subscriber": {"watermark": "contiguous"}},
        "agents": [{"name": "a", "address": f"127.0.0.1:{find_free_port()}", "source": True, "copies": [copy]}],
    }
    Path("catchup.yaml").write_text(json.dumps(configuration))


def measure_catchup(stack, primary, subscriber):
    http_address = f"127.0.0.1:{find_free_port()}"
    write_configuration(primary, subscriber, http_address)
    process = start_process(stack, [PROJECT_DIRECTORY / "catchup", "run", "--config", "catchup.yaml"])

    def fetch_json(path):
        with urllib.request.urlopen(f"http://{http_address}/api/v1/{path}") as response:
            return json.load(response)

    def fetch_status():
        try:
            return fetch_json("status/subscriber/0")["status"]
        except OSError:
            return "UNREACHABLE"

    def list_finding_keys():
        return [finding["first_key"] for finding in fetch_json("findings?state=all")["findings"]]

    def read_counters():
        update_count = int(primary.execute_sql("SELECT n_tup_upd FROM pg_stat_user_tables"))
        server_seconds = [server.read_checker_cpu_seconds() for server in (primary, subscriber)]
        return [time.monotonic(), update_count, read_cpu_seconds(process.pid), *server_seconds]

    start_seconds = wait_until(lambda: fetch_status() == "CAUGHT_UP")
    time.sleep(WARM_UP_SECONDS)
    before = read_counters()
    statuses = []
    while time.monotonic() - before[0] < MEASURED_SECONDS:
        statuses.append(fetch_status())
        time.sleep(1)
    seconds, update_count, *cpu_seconds = (end - start for start, end in zip(before, read_counters()))
    naming_seconds = []
    for row_id in DELETED_IDS:
        subscriber.execute_sql(f"DELETE FROM t WHERE id = {row_id}")
        naming_seconds.append(wait_until(lambda: str(row_id) in list_finding_keys()))
        time.sleep(0.4)  # Shifts the next deletion within the round.
    cpu_per_minute = [round(60 * value / seconds, 1) for value in cpu_seconds]
    return {
        "first_verdict_seconds": start_seconds,
        "updates_per_second": round(update_count / seconds),
        "status_samples": {status: statuses.count(status) for status in set(statuses)},
        "false_differences": len(list_finding_keys()) - len(DELETED_IDS),
        "naming_seconds": naming_seconds,
        "cpu_seconds_per_minute": round(sum(cpu_per_minute), 1),
        "cpu_shares": dict(zip(("catchup", "primary", "subscriber"), cpu_per_minute)),
        "resident_mib": int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * resource.getpagesize() >> 20,
    }


def measure_peer(servers, run_check):
    """Runs a check that returns its false differences, and scales its CPU time to the check interval."""

    def read_total_cpu_seconds():
        time.sleep(0.5)  # The backends of the check are still exiting.
        client = resource.getrusage(resource.RUSAGE_CHILDREN)
        return client.ru_utime + client.ru_stime + sum(server.read_checker_cpu_seconds() for server in servers)

    start_cpu_seconds = read_total_cpu_seconds()
    false_differences, check_seconds = [], []
    for _ in range(CHECK_COUNT):
        start = time.monotonic()
        false_differences.append(run_check(servers))
        check_seconds.append(round(time.monotonic() - start, 1))
    cpu_per_check = (read_total_cpu_seconds() - start_cpu_seconds) / CHECK_COUNT
    return {
        "false_differences": false_differences,
        "check_seconds": check_seconds,
        "cpu_seconds_per_minute": round(cpu_per_check * 60 / CHECK_INTERVAL_SECONDS, 1),
    }


def run_pg_comparator(servers):
    urls = [f"pgsql://postgres@127.0.0.1:{server.port}/postgres/t?id:ver,body" for server in servers]
    differences = subprocess.run(["pg_comparator", *urls], check=True, stdout=subprocess.PIPE, text=True).stdout
    return sum(int(line.split()[1]) not in DELETED_IDS for line in differences.splitlines())


def run_count_and_sum(servers):
    query = f"SELECT count(*), sum(hashtextextended(t::text, 0)) FROM t WHERE id NOT IN {DELETED_IDS}"
    return len(set(execute_concurrently(servers, query))) - 1


def print_result(checker, result):
    print(json.dumps({"checker": checker, **result, "load_average": round(os.getloadavg()[0])}), flush=True)


def run_benchmark():
    subprocess.run([PROJECT_DIRECTORY / "scripts/install-servers.sh", "postgresql"], check=True)
    subprocess.run([PROJECT_DIRECTORY / "catchup", "--help"], check=True, stdout=subprocess.DEVNULL)
    with contextlib.ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        if os.geteuid() == 0:
            shutil.chown(".", "nobody")
        servers = [Server(stack, "primary"), Server(stack, "subscriber")]
        start_workload(stack, *servers)
        with contextlib.ExitStack() as catchup_stack:
            print_result("catchup", measure_catchup(catchup_stack, *servers))
        print_result("pg_comparator", measure_peer(servers, run_pg_comparator))
        print_result("count_and_sum", measure_peer(servers, run_count_and_sum))


if __name__ == "__main__":
    run_benchmark()
