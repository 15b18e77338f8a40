#!/usr/bin/env python3
"""Reproduces the finds of FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list.

PRODUCT_DIRECTORY names another built checkout whose nodes are to run, such as one from before a fix.
"""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "postgresql"))
from postgresql_harness import (DURABLE_SLOTS, PUBLICATION, Server, VerdictError, assert_no_finding, audit_standby, audit_subscriber,
                                format_timeline, record_timeline)
import node_harness
from node_harness import DETECTION_SECONDS, main, register_case
from store_harness import TITLE_TABLE, build_insert, sleep_seconds, wait_until

SCHEMA = f"{TITLE_TABLE}; {PUBLICATION};"
ROWS = build_insert(1, 100)


def use_source_agents(case, agent_count):
    case.source_agents = [f"source-{index}" for index in range(agent_count)]
    case.initial_nodes = ["monitor", *case.source_agents, "agent"]


def kill_nodes(case, *names):
    for process in [case.nodes.pop(name) for name in names]:
        process.kill()
        process.wait()


def disable_subscription(case):
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    wait_until("the apply worker exits", lambda: case.copy.execute_sql("SELECT count(pid) FROM pg_stat_subscription") == "0")


def observe_timeline(case, label, duration_seconds):
    case.observations.append(f"{label}: {format_timeline(record_timeline(case, duration_seconds))}")


@register_case(control={"trigger": "none"}, promotion_during_restart={"trigger": "restart"})
def check_promotion_during_long_write(case, trigger="transaction"):
    """slots-1: the promotion of a listed standby neither drops the slot of a primary that takes writes, nor gives CAUGHT_UP."""
    primary = case.source = Server(case, "source", f"{SCHEMA} {ROWS} CREATE SEQUENCE keys START 10000", **DURABLE_SLOTS)
    standby, case.copy = Server(case, "standby", primary=primary), Server(case, "copy", SCHEMA)
    case.copy.create_subscription(primary)
    case.start_catchup(primary.build_store_config(url=f"postgresql://127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres"),
                       case.copy.build_store_config(watermark_source="subscription"), watermark="contiguous")
    case.assert_baseline()
    disable_subscription(case)
    load_script = "INSERT INTO items VALUES (nextval('keys'), 'title');"
    if trigger == "transaction":  # One statement inserts 100 rows per second for 25 s.
        primary.start_session(build_insert(101, 2600, "'title' || pg_sleep(0.01)::text"))
    else:
        primary.start_load(load_script, 20)
    sleep_seconds(1)
    standby.execute_sql("SELECT pg_promote()")
    observe_timeline(case, "after the promotion", 24)
    if trigger == "restart":
        primary.stop_server()
        sleep_seconds(2)
        primary.start_server()
    primary.start_load(load_script, 20)
    sleep_seconds(15)
    timeline = record_timeline(case, 50)
    slot_count = int(primary.execute_sql("SELECT count(*) FROM pg_replication_slots WHERE starts_with(slot_name, 'catchup_')"))
    row_counts = [server.execute_sql("SELECT count(*) FROM items") for server in (primary, case.copy)]
    summary = f"slot_count={slot_count}, rows of the primary and the copy: {row_counts}, timeline: {format_timeline(timeline)}"
    if not slot_count or any(state == "CAUGHT_UP" for _, state in timeline):
        raise VerdictError(f"expected the slot to stay and no CAUGHT_UP, got {summary}")
    case.observations.append(summary)


@register_case(control={"rewrites": False}, backfilled_column_running={"stops_agent": False})
def check_backfilled_column(case, rewrites=True, stops_agent=True):
    """slots-2: a subscriber that is behind ADD COLUMN ... DEFAULT, a backfill and VACUUM FULL has no finding."""
    use_source_agents(case, 1)
    audit_subscriber(case, SCHEMA, ROWS, **DURABLE_SLOTS)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 1")
    sleep_seconds(5)
    if stops_agent:
        case.stop_nodes("source-0")
    disable_subscription(case)
    addition = "ALTER TABLE items ADD rank int NOT NULL DEFAULT 0;"
    case.copy.execute_sql(addition)
    case.source.execute_sql(f"{addition} UPDATE items SET rank = id;" + "VACUUM FULL items" * rewrites)
    if stops_agent:
        case.start_nodes("source-0")
    observe_timeline(case, "while the subscriber is behind", 75)
    case.copy.execute_sql("ALTER SUBSCRIPTION items ENABLE")
    assert_no_finding(case, 15)


@register_case(control={"is_one_transaction": True}, readded_column_after_rename={"removal": "RENAME price TO old_price"})
def check_readded_column(case, removal="DROP price", is_one_transaction=False):
    """slots-3: a standby that has replayed neither the removal of a column nor the addition of one with its name has no finding."""
    audit_standby(case, f"CREATE TABLE items (id int PRIMARY KEY, price int); {PUBLICATION}; {build_insert(1, 100, 'i')}",
                  view={"gap_timeout": "10s", "projection": {"fields": {"price": "integer"}}})
    sleep_seconds(8)
    case.copy.execute_sql("SELECT pg_wal_replay_pause()")
    sleep_seconds(2)
    statements = [f"ALTER TABLE items {removal};", "ALTER TABLE items ADD price bigint;"]
    case.source.execute_sql(f"BEGIN; {' '.join(statements)} COMMIT" if is_one_transaction else " SELECT pg_sleep(6); ".join(statements))
    observe_timeline(case, "while the standby is behind", 30)
    case.copy.execute_sql("SELECT pg_wal_replay_resume()")
    assert_no_finding(case, 10)


@register_case(control={"new_type": "numeric(12, 2)"})
def check_retyped_column(case, new_type="numeric(12, 4)"):
    """slots-4: a new scale of a column that was added with a default, outside the view's fields, keeps the history."""
    audit_subscriber(case, f"{SCHEMA} ALTER TABLE items ADD price numeric(10, 2) DEFAULT 1", ROWS + "UPDATE items SET price = id",
                     view={"projection": {"fields": {"title": "string"}}})
    disable_subscription(case)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 50")
    case.assert_within(DETECTION_SECONDS, "before the DDL", "LAGGING")
    case.source.execute_sql(f"ALTER TABLE items ALTER price TYPE {new_type}")
    sleep_seconds(5)
    case.assert_within(20, "after the DDL", "LAGGING", stable_seconds=5)


@register_case(control={"crashes": False}, crash_after_publication_switch_kept_control={"drops": False})
def check_crash_after_publication_switch(case, crashes=True, drops=True):
    """slots-5: the history survives a crash after the added table has a verdict and the former publication is dropped."""
    def audit_tables(*tables):
        table = {str(shard): name for shard, name in enumerate(tables)}
        case.start_catchup({**case.source.build_store_config(table=table), "shards": len(tables)},
                           case.copy.build_store_config(table=table, watermark_source="subscription"), watermark="contiguous")
    use_source_agents(case, 1)
    schema = f"{TITLE_TABLE}; CREATE TABLE second (LIKE items INCLUDING ALL); CREATE TABLE third (LIKE items INCLUDING ALL);"
    case.source = Server(case, "source", f"{schema} {ROWS} {PUBLICATION}, second; CREATE PUBLICATION replica FOR TABLE items;"
                         "CREATE PUBLICATION replica_2 FOR TABLE second, third", **DURABLE_SLOTS)
    case.copy = Server(case, "copy", f"{schema} {PUBLICATION}, second, third")
    case.copy.create_subscription(case.source, "replica, replica_2")
    audit_tables("items", "second")
    case.assert_baseline()
    case.source.execute_sql("UPDATE items SET title = 'old' WHERE id < 10")
    sleep_seconds(3)
    disable_subscription(case)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 10; CREATE PUBLICATION wider FOR TABLE items, second, third")
    wait_until("shard 0 is LAGGING", lambda: case.get_verdicts()[0]["status"] == "LAGGING")
    audit_tables("items", "second", "third")
    timeline = record_timeline(case, 40, lambda verdicts: len(verdicts) == 3 and verdicts[0]["status"] == "LAGGING" and (
        verdicts[2]["status"] != "UNKNOWN" or verdicts[2]["reason"] == "history_unavailable"))
    case.observations.append(format_timeline(timeline[-1:]))
    if drops:
        case.source.execute_sql("DROP PUBLICATION catchup")
    observe_timeline(case, "before the crash", 3)
    if crashes:
        kill_nodes(case, "source-0")
    else:
        case.stop_nodes("source-0")
    case.start_nodes("source-0")
    sleep_seconds(15)
    case.assert_within(30, "LAGGING on shard 0", is_expected=lambda verdict: verdict["shard"] != 0 or verdict["status"] == "LAGGING", stable_seconds=8)


@register_case(control={"crashes": False})
def check_crash_after_rewrite(case, crashes=True):
    """slots-6: the history survives a crash shortly after ADD COLUMN ... DEFAULT and VACUUM FULL."""
    use_source_agents(case, 1)
    audit_subscriber(case, SCHEMA, ROWS, **DURABLE_SLOTS)
    disable_subscription(case)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 50")
    case.assert_within(DETECTION_SECONDS, "before the DDL", "LAGGING")
    case.execute_on_both("ALTER TABLE items ADD rank int DEFAULT 5")
    sleep_seconds(4)
    case.source.execute_sql("VACUUM FULL items")
    sleep_seconds(4)
    case.assert_within(DETECTION_SECONDS, "after the DDL", "LAGGING")
    if crashes:
        kill_nodes(case, "source-0")
    else:
        case.stop_nodes("source-0")
    case.start_nodes("source-0")
    sleep_seconds(15)
    case.assert_within(20, "after the restart", "LAGGING", stable_seconds=5)


if __name__ == "__main__":
    node_harness.PROJECT_DIRECTORY = Path(os.environ.get("PRODUCT_DIRECTORY", node_harness.PROJECT_DIRECTORY))
    sys.exit(main(sys.argv[1:]))
