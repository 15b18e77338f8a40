#!/usr/bin/env python3
"""Reproduces the finds of FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list.

PRODUCT_DIRECTORY names another built checkout whose nodes are to run, such as one from before a fix.
"""
import json
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[1:1] = [str(Path(__file__).resolve().parents[1] / name) for name in ("", "postgresql", "operator", "procedures", "migrations")]
from migration_harness import UpgradeCluster
from postgresql_harness import DURABLE_SLOTS, PUBLICATION, Server, VerdictError, assert_no_finding, audit_subscriber
import node_harness
from node_harness import DETECTION_SECONDS, main, register_case
from procedure_harness import PREVIOUS_LAUNCHER
from slots.cases import ROWS, SCHEMA, disable_subscription, kill_nodes, observe_timeline, use_source_agents
from store_harness import TITLE_TABLE, build_insert, sleep_seconds, wait_until

node_harness.CASES.clear()  # The import of slots.cases has registered its cases.


@register_case(control={"adds_partition": False}, finding_before_new_partition={"is_damaged_first": True})
def check_column_with_new_partition(case, adds_partition=True, is_damaged_first=False):
    """A corrupt row of a stopped subscriber is found after a migration that adds a nullable column and an empty partition."""
    use_source_agents(case, 1)
    audit_subscriber(case, f"{TITLE_TABLE} PARTITION BY RANGE (id); CREATE TABLE items_1 PARTITION OF items FOR VALUES FROM (0) TO (1000);"
                     + PUBLICATION, ROWS, view={"gap_timeout": "10s"})
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 1")  # The watermark must pass the snapshot.
    sleep_seconds(4)
    disable_subscription(case)
    damage = "UPDATE items SET title = 'wrong' WHERE id = 7"
    if is_damaged_first:
        case.copy.execute_sql(damage)
        case.assert_within(DETECTION_SECONDS, "before the DDL", "MISSING")
    else:
        case.stop_nodes("agent")
    case.execute_on_both("BEGIN; ALTER TABLE items ADD note text;"
                         + "CREATE TABLE items_2 PARTITION OF items FOR VALUES FROM (1000) TO (2000);" * adds_partition + "COMMIT")
    sleep_seconds(8)
    if is_damaged_first:
        case.stop_nodes("agent")
    else:
        case.copy.execute_sql(damage)
    case.start_nodes("agent")
    observe_timeline(case, "after the DDL", 15)
    case.assert_within(25, "after the DDL", "MISSING", stable_seconds=5)


@register_case(control={"new_type": "numeric(12, 2)"}, rounded_backfilled_column={"new_type": "numeric(12, 1)"})
def check_rescaled_backfilled_column(case, new_type="numeric(12, 4)"):
    """A subscriber that has the new scale of a column, and is behind its backfill, has no finding."""
    audit_subscriber(case, f"CREATE TABLE items (id int PRIMARY KEY, price numeric(10, 2)); {PUBLICATION}", build_insert(1, 100, "i + 0.25"),
                     view={"gap_timeout": "10s"})
    disable_subscription(case)
    alteration = f"ALTER TABLE items ALTER price TYPE {new_type};"
    case.source.execute_sql(f"BEGIN; {alteration} UPDATE items SET price = price * 2; COMMIT")
    case.copy.execute_sql(alteration)
    observe_timeline(case, "while the subscriber is behind", 30)
    case.copy.execute_sql("ALTER SUBSCRIPTION items ENABLE")
    assert_no_finding(case, 10)


@register_case(control={"new_type": "numeric(12, 2)"})
def check_rescaled_copy(case, new_type="numeric(12, 4)"):
    """A lagging subscriber stays LAGGING through a new scale of an unread column on both servers, under load."""
    audit_subscriber(case, f"{SCHEMA} ALTER TABLE items ADD price numeric(10, 2) DEFAULT 1", build_insert(1, 5000),
                     view={"gap_timeout": "10s", "projection": {"fields": {"title": "string"}}})
    case.source.start_load("\\set id random(100, 5000)\nUPDATE items SET title = random()::text, price = price + 1 WHERE id = :id;", 50)
    sleep_seconds(3)
    disable_subscription(case)
    case.execute_on_both(f"ALTER TABLE items ALTER price TYPE {new_type}")
    observe_timeline(case, "after the DDL", 20)
    case.assert_within(20, "after the DDL", "LAGGING", stable_seconds=3)
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    case.assert_within(DETECTION_SECONDS, "with one record", "MISSING", lambda verdict: node_harness.count_incorrect_records(verdict) == 1)


@register_case(control={"checkpoint_count": 8}, publication_switch_with_new_view={"trigger": "view"},
               publication_switch_with_two_agents={"trigger": "view", "agent_count": 2})
def check_crash_during_publication_switch(case, trigger="crash", agent_count=1, checkpoint_count=2):
    """The added table gets a verdict after a change of publication, and the other tables keep their history."""
    tables = ["items", *(f"items_{index}" for index in range(1, 9))]

    def audit_tables(table_count, **view):
        table = {str(shard): name for shard, name in enumerate(tables[:table_count])}
        case.start_catchup({**case.source.build_store_config(table=table), "shards": table_count},
                           case.copy.build_store_config(table=table, watermark_source="subscription"), watermark="contiguous", **view)

    def list_switched_checkpoints():
        """The pattern is the Base64 prefix of a resume token for the publication `wider`."""
        return [path.name for path in checkpoint_paths if b":2:AAV3aWRl" in path.read_bytes()]
    use_source_agents(case, agent_count)
    schema = f"{TITLE_TABLE};" + "".join(f"CREATE TABLE {name} (LIKE items INCLUDING ALL);" for name in tables[1:])
    case.source = Server(case, "source", f"{schema} {ROWS} {PUBLICATION}, {', '.join(tables[1:-1])};"
                         + "".join(f"INSERT INTO {name} TABLE items; CREATE PUBLICATION {name} FOR TABLE {name};" for name in tables[1:])
                         + "CREATE PUBLICATION items FOR TABLE items", **DURABLE_SLOTS)
    case.copy = Server(case, "copy", f"{schema} {PUBLICATION}, {', '.join(tables[1:])}")
    case.copy.create_subscription(case.source, ", ".join(tables))
    audit_tables(8)
    case.assert_baseline()
    case.source.execute_sql("".join(f"UPDATE {name} SET title = 'old' WHERE id < 10;" for name in tables[:-1]))
    sleep_seconds(3)
    disable_subscription(case)
    case.source.execute_sql("".join(f"UPDATE {name} SET title = 'new' WHERE id < 10;" for name in tables[:-1])
                            + f"CREATE PUBLICATION wider FOR TABLE {', '.join(tables)}")
    case.assert_within(DETECTION_SECONDS, "before the switch", "LAGGING", stable_seconds=3)
    checkpoint_paths = sorted(path for path in (case.directory / "data").rglob("source-?") if path.is_file())
    audit_tables(9)
    if trigger == "view":
        case.config["views"]["titles"] = {"watermark": "contiguous", "projection": {"fields": {"title": "string"}}}
        copies = case.config["agents"][0]["copies"]
        copies.append({**copies[0], "view": "titles"})
        (case.directory / "catchup.tmp").write_text(json.dumps(case.config, indent=1))
        (case.directory / "catchup.tmp").replace(case.directory / "catchup.yaml")
    if trigger == "crash":
        deadline = time.monotonic() + 100
        while len(list_switched_checkpoints()) < checkpoint_count:  # wait_until polls too slowly.
            if time.monotonic() > deadline:
                raise RuntimeError(f"fewer than checkpoint_count={checkpoint_count} checkpoints name the publication 'wider'")
        kill_nodes(case, "source-0")
        case.observations.append(f"switched checkpoints: {list_switched_checkpoints()}")
        case.start_nodes("source-0")
    sleep_seconds(15)
    observe_timeline(case, "after the switch", 1)
    case.assert_within(25, "LAGGING on shards 0 to 7, and a verdict on shard 8", stable_seconds=5, is_expected=lambda verdict: (
        verdict["status"] == "LAGGING" if verdict["shard"] < 8 and verdict["view"] == "copy"
        else verdict["status"] != "UNKNOWN" or verdict["reason"] in ("history_unavailable", "undecodable_record")))


@register_case(control={"restarts": False})
def check_idle_former_primary(case, restarts=True):
    """After a failover, a former primary that restarts and takes no write does not interrupt the audit."""
    primary = case.source = Server(case, "source", f"{SCHEMA} {ROWS}", autovacuum="off")
    standby = Server(case, "standby", primary=primary)
    case.copy = Server(case, "copy", primary=standby)
    primary.start_load("SELECT pg_log_standby_snapshot()", 1, name="snapshots")
    case.start_catchup(primary.build_store_config(url=f"postgresql://127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres"),
                       case.copy.build_store_config(watermark_source="replay"), watermark="contiguous")
    case.assert_baseline()
    primary.start_session("BEGIN; UPDATE items SET title = 'uncommitted';")
    sleep_seconds(4)
    primary.stop_server(signal.SIGQUIT)
    standby.execute_sql("SELECT pg_promote()")
    standby.start_load("SELECT pg_log_standby_snapshot()", 1, name="later-snapshots")
    standby.execute_sql("UPDATE items SET title = 'new'")
    observe_timeline(case, "after the failover", 10)
    case.assert_within(DETECTION_SECONDS, "after the failover", "CAUGHT_UP", stable_seconds=2)
    if restarts:
        primary.start_server()
    case.assert_status_absent("UNKNOWN", 25)


@register_case(control={"monitor_names": ("m0", "m0", "m0")})
def check_alternating_backups(case, monitor_names=("m1", "m0", "m1")):
    """After the loss of the monitors' disks during an upgrade, scheduled backups keep the last copy of the notes."""
    def run_backup(name):
        return cluster.run_cli("backup", "--output", "findings.json", "--url", cluster.monitor_entries[name]["http_address"]).returncode
    cluster = UpgradeCluster(case, ("m0", "m1", "m2"), ("s0",))
    cluster.start_cluster()
    cluster.create_findings()
    cluster.restart_nodes("m0")
    wait_until("m0 gives a backup", lambda: run_backup("m0") == 0)
    first_backup = (case.directory / "findings.json").read_bytes()
    cluster.stop_nodes(*cluster.list_monitors(), is_crash=True)
    for name in cluster.list_monitors():
        cluster.delete_data_directory(name)
    cluster.start_nodes("m0")
    cluster.start_nodes("m1", "m2", launcher=PREVIOUS_LAUNCHER)
    wait_until("the monitors are ready", lambda: cluster.is_ready(*cluster.list_monitors()))
    exit_codes = [run_backup(name) for name in monitor_names]
    paths = sorted(case.directory.glob("findings.json*"))
    summary = f"exit_codes={exit_codes}, files: {[path.name for path in paths]}, notes: {cluster.get_notes('m0')}"
    if not any(path.read_bytes() == first_backup for path in paths):
        raise VerdictError(f"expected a file with the backup that has the notes, got {summary}")
    case.observations.append(summary)


if __name__ == "__main__":
    node_harness.PROJECT_DIRECTORY = Path(os.environ.get("PRODUCT_DIRECTORY", node_harness.PROJECT_DIRECTORY))
    sys.exit(main(sys.argv[1:]))
