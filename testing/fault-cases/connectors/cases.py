#!/usr/bin/env python3
"""Faults against the fixes of the connectors since 73584b5f. Run from the project's root.

Arguments: CASE... | all | controls | list. CASE-control runs CASE without its trigger.
PREVIOUS_RELEASE_DIRECTORY is the unpacked release 73584b5f; the default is .cache/release-73584b5f.
"""
import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).resolve().parents[1] / area) for area in ("indexes", "postgresql")]
from embedded_stores import LuceneWriter, RocksDbWriter
from postgresql_harness import DURABLE_SLOTS, PUBLICATION, Server, VerdictError, audit_subscriber, format_timeline, record_timeline
from node_harness import DETECTION_SECONDS, main, register_case
from store_harness import PROJECT_DIRECTORY, TITLE_TABLE, build_documents, build_insert, sleep_seconds, wait_until

PREVIOUS_LAUNCHER = Path(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", PROJECT_DIRECTORY / ".cache/release-73584b5f"), "bin/catchup")
SCHEMA = f"{TITLE_TABLE}; {PUBLICATION};"
ROWS = build_insert(1, 100)
PARTITIONED_SCHEMA = f"""{TITLE_TABLE} PARTITION BY RANGE (id);
CREATE TABLE items_old PARTITION OF items FOR VALUES FROM (0) TO (50);
CREATE TABLE items_new PARTITION OF items FOR VALUES FROM (50) TO (1000000); {PUBLICATION};"""


def select_previous_release(case):
    """Runs 73584b5f until `del case.start_nodes`."""
    def start_nodes(*_):
        case.nodes["run"] = case.start_process("run", PREVIOUS_LAUNCHER, "run", "--config", "catchup.yaml", env=case.build_environment())
        wait_until("catchup responds", lambda: case.assert_nodes_alive() or case.query_api("status"))
    case.start_nodes = start_nodes


@register_case(control={"writes_after_drop": True}, restart_after_dropped_partition_previous={"runs_previous": True})
def check_restart_after_dropped_partition(case, writes_after_drop=False, runs_previous=False):
    """With a durable slot, a restart keeps the history although the table's last commit was in a partition that is now dropped."""
    if runs_previous:
        select_previous_release(case)
    audit_subscriber(case, PARTITIONED_SCHEMA, ROWS, **DURABLE_SLOTS)
    case.source.execute_sql("DELETE FROM items_old; SELECT pg_sleep(2); DROP TABLE items_old")
    if writes_after_drop:
        case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 60")
    sleep_seconds(3)
    case.copy.execute_sql("DROP TABLE items_old")
    case.assert_within(DETECTION_SECONDS, "before the restart", "CAUGHT_UP", stable_seconds=2)
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    sleep_seconds(1)
    case.stop_nodes("run")
    case.source.execute_sql(build_insert(101, 101))
    case.start_nodes("run")
    timeline = record_timeline(case, 28)
    if not timeline[-1][1].startswith("LAGGING"):
        raise VerdictError(f"expected LAGGING, got {case.describe_verdicts()}; timeline: {format_timeline(timeline)}")
    case.observations.append(format_timeline(timeline))


@register_case(control={"is_reachable": True}, fenced_primary_previous={"runs_previous": True})
def check_fenced_primary(case, is_reachable=False, runs_previous=False):
    """An agent that starts while only the read-only former primary answers does not say CAUGHT_UP."""
    if runs_previous:
        select_previous_release(case)
    case.source, case.copy = Server(case, "source", SCHEMA + ROWS), Server(case, "copy", SCHEMA)
    case.copy.create_subscription(case.source)
    standby = Server(case, "standby", primary=case.source)
    case.start_catchup(case.source.build_store_config(url=f"jdbc:postgresql://127.0.0.1:{case.source.port},127.0.0.1:{standby.port}/postgres"),
                       case.copy.build_store_config(watermark_source="subscription"), watermark="contiguous")
    case.assert_baseline()
    case.stop_nodes("run")
    case.source.execute_sql("ALTER SYSTEM SET default_transaction_read_only = on; SELECT pg_reload_conf()")
    standby.execute_sql("SELECT pg_promote();" + build_insert(101, 200))
    if not is_reachable:
        (standby.data_directory / "pg_hba.conf").write_text("host all all 127.0.0.1/32 reject\n")
        standby.process.send_signal(signal.SIGHUP)
    case.start_nodes("run")
    sleep_seconds(8)
    timeline = record_timeline(case, 25)
    if timeline[-1][1] == "CAUGHT_UP":
        raise VerdictError(f"expected no CAUGHT_UP for a copy that lacks 100 rows; timeline: {format_timeline(timeline)}")
    case.observations.append(format_timeline(timeline))


@register_case(control={"key": "plain"})
def check_malformed_key(case, key="caf\\xe9"):
    """In SQL_ASCII, an update that leaves the TOAST value of a row with a Latin-1 key unchanged is decoded."""
    schema = f"CREATE TABLE items (id text PRIMARY KEY, n int, body text); ALTER TABLE items ALTER body SET STORAGE EXTERNAL; {PUBLICATION};"
    case.source, case.copy = (Server(case, name, "CREATE DATABASE app ENCODING 'SQL_ASCII' TEMPLATE template0") for name in ("source", "copy"))
    for server in (case.source, case.copy):
        server.psql_command += ["-d", "app"]
        server.url, server.connection_string = server.url.removesuffix("postgres") + "app", server.connection_string + " dbname=app"
        server.execute_sql(schema)
    case.source.execute_sql(f"INSERT INTO items VALUES (E'{key}', 0, repeat('x', 9000)), ('other', 0, 'y')")
    case.copy.create_subscription(case.source)
    case.start_catchup(case.source.build_store_config(), case.copy.build_store_config(watermark_source="subscription"), watermark="contiguous")
    case.assert_baseline()
    case.source.start_load("UPDATE items SET n = n + 1", 1)
    sleep_seconds(3)
    case.assert_within(DETECTION_SECONDS, "for an intact copy", "CAUGHT_UP", stable_seconds=10)


def flip_bit(path, offset, mask):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ mask]))


@register_case(control={"upgrades": False}, upgrade_damaged_lucene={"store": "lucene"})
def check_upgrade_damaged_rocksdb(case, store="rocksdb", upgrades=True):
    """The finding of a flipped bit stays open and exportable across the upgrade."""
    if upgrades:
        select_previous_release(case)
    writer = (LuceneWriter if store == "lucene" else RocksDbWriter)(case)
    case.source_agents, case.initial_nodes = [], ["run"]
    writer.open_store()
    if store == "lucene":
        writer.replicate_documents({str(key): {"title": "annual budget" if key == 7 else "annual contract draft"} for key in range(1, 101)})
    else:
        writer.replicate_documents(build_documents(1, 50))
        writer.run_command("flush_family")
    writer.start_audit(gap_timeout="10s", scrub_period="10s")
    case.assert_baseline()
    [path] = writer.path.glob("*.cfs" if store == "lucene" else "*.sst")
    flip_bit(path, path.read_bytes().index(b"budgetcontractdraft") + 5 if store == "lucene" else 100, 0x10)
    case.assert_within(DETECTION_SECONDS, "after the flip", "MISSING", stable_seconds=3)
    keys = set(case.export_keys() or ())
    case.stop_nodes("run")
    if upgrades:
        del case.start_nodes
    case.start_nodes("run")
    timeline = record_timeline(case, 35)
    findings = [(finding["kind"], finding["record_count"], finding["resolution"]) for finding in case.list_findings()[:4]]
    summary = f"{len(keys)} keys before; {case.describe_verdicts()}; {len(case.get_verdicts()[0]['findings'])} in the verdict; findings: {findings}; timeline: {format_timeline(timeline)}"
    if set(case.export_keys() or ()) != keys or not timeline[-1][1].startswith("MISSING"):
        raise VerdictError(f"expected the same keys: {summary}")
    case.observations.append(summary)


@register_case(control={"copy_delay_seconds": 0})
def check_added_partition(case, copy_delay_seconds=55):
    """Correct rows of a new Kafka partition open no finding while the copy agent's file still has the former `source.shards`."""
    case.copy = Server(case, "copy", f"CREATE TABLE items (id int PRIMARY KEY, title text, part int); {PUBLICATION}")
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0"]
    case.create_topic()
    case.produce_records(build_documents(1, 100))
    case.copy.execute_sql(build_insert(1, 100, "'title ' || i, 0"))
    case.commit_offsets()
    case.audit_topic(case.copy.build_store_config(shard_column="part"))

    def copy_config_file():
        (case.directory / "copy.yaml").write_text((case.directory / "catchup.yaml").read_text())
    copy_config_file()
    case.nodes["agent"] = case.start_process("agent", PROJECT_DIRECTORY / "catchup", "agent", "--node", "agent", "--config", "copy.yaml",
                                             env=case.build_environment())
    case.assert_baseline()
    case.call_kafka("add-partitions", 2)
    case.offsets[1] = 0
    sleep_seconds(1)
    case.produce_records(build_documents(101, 110), lambda _: 1)
    case.copy.execute_sql(build_insert(101, 110, "'title ' || i, 1"))
    case.commit_offsets()
    sleep_seconds(5)
    case.audit_topic(case.copy.build_store_config(shard_column="part"))
    timeline = record_timeline(case, copy_delay_seconds)
    copy_config_file()
    timeline += record_timeline(case, 15)
    if findings := case.list_findings():
        summary = [(finding["kind"], finding["record_count"], finding["resolution"]) for finding in findings[:4]]
        raise VerdictError(f"expected no finding, got {summary}; timeline: {format_timeline(timeline)}")
    case.observations.append(format_timeline(timeline))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
