#!/usr/bin/env python3
"""Runs procedures of the manual, and reproduces the bugs operations-N. Run from the project's root: cases.py CASE... | all | controls | list."""
import itertools
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[1:1] = [str(HARNESS_DIRECTORY / name) for name in ("", "operator", "procedures", "postgresql")]
from monitor_harness import poll_until
from node_harness import main, register_case
from operation_harness import OperatedCluster
from postgresql_harness import DURABLE_SLOTS, PUBLICATION, Server
from procedure_harness import PREVIOUS_LAUNCHER, run_periodically
from store_harness import TITLE_TABLE, VerdictError, build_documents, build_insert, sleep_seconds, wait_until

UNDISTURBED = {"kills_nodes": False}
SCHEMA = f"{TITLE_TABLE}; {PUBLICATION};"
DAMAGE = ("DELETE FROM items WHERE id IN (7, 40, 41, 42); UPDATE items SET title = 'wrong' WHERE id BETWEEN 20 AND 24; "
          "INSERT INTO items VALUES (900, 'extra'), (901, 'extra');")
DAMAGED_KEYS = {7, 40, 41, 42, *range(20, 25), 900, 901}
SLOT_QUERY = "SELECT slot_name, active FROM pg_replication_slots WHERE starts_with(slot_name, 'catchup_') AND NOT temporary"


def format_url(*servers):
    return f"jdbc:postgresql://{','.join(f'127.0.0.1:{server.port}' for server in servers)}/postgres"


def build_subscriber_cluster(case, schema=SCHEMA, rows=build_insert(1, 100), **options):
    case.source, case.copy = Server(case, "source", schema + rows, **DURABLE_SLOTS), Server(case, "copy", schema)
    case.copy.create_subscription(case.source)
    return OperatedCluster(case, case.source.build_store_config(), [{"view": "copy", **case.copy.build_store_config(watermark_source="subscription")}], **options)


def replicate_rows(case, first_key, last_key, partition=0):
    case.produce_records(build_documents(first_key, last_key), lambda key: partition)
    case.copy.execute_sql(f"BEGIN; DELETE FROM items WHERE id BETWEEN {first_key} AND {last_key}; {build_insert(first_key, last_key)} COMMIT")
    case.commit_offsets()


def build_topic_cluster(case, scope="complete", **options):
    case.copy = Server(case, "copy", SCHEMA)
    case.create_topic()
    topic = {"bootstrap_servers": case.servers.get_address("kafka"), "topic": case.topic}
    replicate_rows(case, 1, 100)
    return OperatedCluster(case, {"connector": "kafka", "scope": scope, "shards": 1, "options": topic}, [
        {"view": "copy", **case.copy.build_store_config(), "watermark_source": {"connector": "kafka", "options": {**topic, "group": case.group}}}],
        projection={"fields": {"title": "string"}}, **options)


def promote_standby(standby, subscriber, subscription="items"):
    standby.execute_sql(f"SELECT pg_promote(); SELECT pg_create_logical_replication_slot('{subscription}', 'pgoutput')")
    subscriber.execute_sql(f"ALTER SUBSCRIPTION {subscription} CONNECTION '{standby.connection_string}'")


@register_case(control=UNDISTURBED)
def check_failover(case, kills_nodes=True):
    """docs/changes.md: the primary crashes, an audited standby is promoted, and the old primary becomes a standby."""
    cluster = build_subscriber_cluster(case, kills_nodes=kills_nodes)
    old_primary, standby, keys = case.source, Server(case, "standby", primary=case.source), itertools.count(1000)
    copies, views = cluster.config["agents"][2]["copies"], cluster.config["views"]

    def write_row():
        case.source.execute_sql(build_insert(key := next(keys), key) + "SELECT pg_log_standby_snapshot()")
    cluster.config["source"]["options"]["url"] = format_url(old_primary, standby)
    copies.append({"view": "standby", **standby.build_store_config(watermark_source="replay")})
    views["standby"] = views["copy"]
    cluster.write_config()
    with run_periodically(write_row, 0.5):
        cluster.start_cluster()
        case.copy.execute_sql(DAMAGE)
        cluster.add_notes(DAMAGED_KEYS)
    with cluster.check_procedure(write_row):
        old_primary.stop_server(signal.SIGQUIT)
        promote_standby(standby, case.copy)
        case.source = standby
        cluster.disturb_cluster("c0", "s0", delay_seconds=4)
        sleep_seconds(15)
        del copies[1], views["standby"]
        cluster.write_config()
        new_standby = Server(case, "new-standby", primary=standby)
        copies.append({"view": "old", **new_standby.build_store_config(watermark_source="replay")})
        views["old"] = views["copy"]
        cluster.config["source"]["options"]["url"] = format_url(new_standby, standby)
        cluster.write_config()
        sleep_seconds(5)
    cluster.run_repair_script(case.source, case.copy)
    cluster.assert_repaired()


@register_case(control=UNDISTURBED)
def check_sharded_failover(case, kills_nodes=True):
    """docs/changes.md: one of two servers, with two shards each, fails over."""
    def build_tables(shards):
        return "".join(f"CREATE TABLE items_{shard} (id int PRIMARY KEY, title text);" for shard in shards) + "CREATE PUBLICATION catchup FOR ALL TABLES;"

    def write_row():
        key = next(keys)
        servers[key % 4 // 2].execute_sql(f"INSERT INTO items_{key % 4} VALUES ({key}, 'new')")
    servers, keys = [Server(case, f"source-{index}", build_tables((2 * index, 2 * index + 1)), **DURABLE_SLOTS) for index in (0, 1)], itertools.count(1000)
    case.copy = Server(case, "copy", build_tables(range(4)))
    for shard in range(4):
        servers[shard // 2].execute_sql(build_insert(100 * shard, 100 * shard + 89).replace("items", f"items_{shard}"))
    for index, server in enumerate(servers):
        case.copy.execute_sql(f"CREATE SUBSCRIPTION items_{index} CONNECTION '{server.connection_string}' PUBLICATION catchup")
    wait_until("the subscriptions are synchronized", lambda: case.copy.execute_sql("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == "t")
    standby = Server(case, "standby", primary=servers[0])
    cluster = OperatedCluster(case, {"connector": "postgresql", "shards": 4, "options": {"user": "postgres", "table": "items_{shard}"}, "servers": [
        {"name": "east", "shards": "0-1", "options": {"url": format_url(servers[0], standby)}}, {"name": "west", "shards": "2-3", "options": {"url": servers[1].url}}]},
        [{"view": "copy", **case.copy.build_store_config(table="items_{shard}", watermark_source="subscription")}], kills_nodes)
    cluster.start_cluster()
    case.copy.execute_sql(DAMAGE.replace("items", "items_0") + "DELETE FROM items_1 WHERE id = 107; DELETE FROM items_2 WHERE id = 207")
    cluster.add_notes(DAMAGED_KEYS | {107, 207})
    with cluster.check_procedure(write_row):
        servers[0].stop_server(signal.SIGQUIT)
        case.copy.execute_sql("DELETE FROM items_3 WHERE id = 307")
        if not poll_until(lambda: [verdict["status"] for verdict in cluster.list_verdicts() if verdict["shard"] == 3] == ["MISSING"], 60):
            raise VerdictError(f"expected MISSING for shard 3 while the other server is down, got {cluster.describe_verdicts()}")
        case.copy.execute_sql("DELETE FROM items_1 WHERE id = 150")
        promote_standby(standby, case.copy, "items_0")
        servers[0] = standby
        cluster.disturb_cluster("c0", "s1", delay_seconds=3)
        cluster.add_notes({150, 307})
    for shard in range(4):
        cluster.run_repair_script(servers[shard // 2], case.copy, f"items_{shard}", selection=f"--view copy --shard {shard}")
    cluster.assert_repaired()


@register_case(control=UNDISTURBED, add_partitions_trimmed={"kills_nodes": False, "is_trimmed": True})
def check_add_partitions(case, kills_nodes=True, is_trimmed=False):
    """docs/changes.md: adds Kafka partitions, moves keys, and repairs the damaged keys through a new partition."""
    cluster = build_topic_cluster(case, kills_nodes=kills_nodes)
    cluster.start_cluster()
    case.copy.execute_sql(DAMAGE)
    cluster.add_notes(DAMAGED_KEYS)
    with cluster.check_procedure():
        if is_trimmed:
            case.call_kafka("delete-records", 95)
        case.call_kafka("add-partitions", 3)
        case.offsets.update({1: 0, 2: 0})
        replicate_rows(case, 50, 60, 1)
        sleep_seconds(20)
        cluster.config["source"]["shards"] = 3
        cluster.write_config()
        cluster.disturb_cluster("c0", "s0", delay_seconds=2)
        replicate_rows(case, 70, 120, 2)
        sleep_seconds(5)
    for first_key, last_key in ((7, 7), (20, 24), (40, 42)):
        replicate_rows(case, first_key, last_key, 1)
    case.copy.execute_sql("DELETE FROM items WHERE id >= 900")
    cluster.assert_repaired()


@register_case(control=UNDISTURBED)
def check_revoke_agents(case, kills_nodes=True):
    """docs/security.md: revokes a source agent and a copy agent, which keep running with the previous file."""
    cluster, keys = build_subscriber_cluster(case, kills_nodes=kills_nodes), itertools.count(1000)
    cluster.enable_security()
    cluster.write_config("revoked.yaml")
    cluster.start_nodes("s0", "c0", file_name="revoked.yaml")
    cluster.start_nodes(*cluster.list_monitors(), "s1")
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql(DAMAGE)
    cluster.add_notes(DAMAGED_KEYS)
    agents = cluster.config["agents"]
    with cluster.check_procedure(lambda: case.source.execute_sql(build_insert(key := next(keys), key))):
        agents[0], agents[2] = cluster.build_agent("s2", source=True), cluster.build_agent("c1", copies=agents[2]["copies"])
        cluster.enable_security()
        cluster.start_nodes("s2", "c1")
        cluster.disturb_cluster("s1", delay_seconds=5)
        case.copy.execute_sql("DELETE FROM items WHERE id = 77")
        cluster.add_notes({77})
        case.observations.append(f"the revoked agent logs {cluster.read_log('c0').splitlines()[-1][:300]}")
        cluster.stop_nodes("s0", "c0")
    cluster.run_repair_script(case.source, case.copy)
    cluster.assert_repaired()
    if not poll_until(lambda: len(case.source.execute_sql(SLOT_QUERY).splitlines()) == 2, 60):
        raise VerdictError(f"expected 2 slots, got {case.source.execute_sql(SLOT_QUERY)}")


@register_case(control=UNDISTURBED)
def check_upgrade_trimmed_topic(case, kills_nodes=True):
    """docs/changes.md: a rolling upgrade with TLS, writes, a stopped applier and a trimmed topic; then a backup of each release is restored."""
    cluster, keys = build_topic_cluster(case, kills_nodes=kills_nodes), itertools.count(1000)
    cluster.enable_security()
    cluster.start_cluster(PREVIOUS_LAUNCHER)
    case.copy.execute_sql(DAMAGE)
    cluster.add_notes(DAMAGED_KEYS)
    case.produce_records({key: {"title": "pending"} for key in range(80, 100)} | {79: None}, lambda key: 0)
    sleep_seconds(5)
    case.call_kafka("delete-records", 95)
    cluster.run_client("backup", "--output", "previous.json", launcher=PREVIOUS_LAUNCHER).check_returncode()
    with cluster.check_procedure(lambda: case.produce_records({key: {"title": f"version {next(keys)}"} for key in range(80, 130)}, lambda key: 0), 5):
        cluster.upgrade_nodes(["m0", "m1"])
        cluster.disturb_cluster("c0")
        wait_until("the monitors are ready", lambda: cluster.is_ready("m0", "m1", "m2"))
        cluster.upgrade_nodes(["m2", "c0", "s1", "s0"] if kills_nodes else ["m2", "s0", "s1", "c0"])
        case.copy.execute_sql("DELETE FROM items WHERE id IN (60, 85)")
        cluster.add_notes({60, 85})
    cluster.run_client("backup", "--output", "current.json").check_returncode()
    for file_name in ("current.json", "previous.json"):
        with cluster.check_procedure(settle_seconds=5):
            cluster.restore_backup(file_name)
            cluster.disturb_cluster("c0", delay_seconds=8)
        cluster.notes_by_key = {key: note for key, note in cluster.notes_by_key.items() if key[1] in DAMAGED_KEYS}
    case.copy.execute_sql("DELETE FROM items WHERE id >= 900")
    replicate_rows(case, 1, 130)
    cluster.assert_repaired()


@register_case(control={"is_trimmed": False}, range_outlives_repair_restored={"restores_backup": True},
               range_outlives_repair_restored_control={"restores_backup": True, "is_trimmed": False})
def check_range_outlives_repair(case, is_trimmed=True, restores_backup=False):
    """operations-1: after a field is added, or a restore into a renamed cluster, findings close once every key is written again."""
    cluster = build_topic_cluster(case, "retained", monitor_names=("m0",))
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE id IN (7, 40, 41, 42)")
    cluster.add_notes({7, 40, 41, 42})
    if is_trimmed:
        case.call_kafka("delete-records", 50)
    if restores_backup:
        cluster.run_client("backup", "--output", "findings.json").check_returncode()
        cluster.config["cluster"] = "renamed"
        cluster.restore_backup("findings.json")
    else:
        cluster.config["views"]["copy"]["projection"]["fields"]["id"] = "integer"
        cluster.write_config()
    sleep_seconds(15)
    cluster.wait_for_status("MISSING")
    replicate_rows(case, 1, 100)
    cluster.assert_repaired()


@register_case(control={"table": "items"})
def check_repair_moves_child_rows(case, table="items_2027"):
    """operations-2: the runbook's script leaves each repaired row in the table that has it on the primary."""
    cluster = build_subscriber_cluster(case, f"{TITLE_TABLE}; CREATE TABLE items_2027 (PRIMARY KEY (id)) INHERITS (items); {PUBLICATION};",
                                       build_insert(1, 100).replace("items", table), monitor_names=("m0",))
    cluster.start_cluster()
    case.copy.execute_sql(DAMAGE)
    cluster.add_notes(DAMAGED_KEYS)
    cluster.run_repair_script(case.source, case.copy)
    sleep_seconds(10)
    case.observations.append(f"the status is {cluster.list_statuses()}")
    row_query = "SELECT tableoid::regclass, id FROM items WHERE id <= 100"
    moved_rows = set(case.copy.execute_sql(row_query).split()) - set(case.source.execute_sql(row_query).split())
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 20")
    sleep_seconds(3)
    if moved_rows:
        raise VerdictError(f"the repair moved rows to another table: {sorted(moved_rows)}; after an update to 'new', row 20 has "
                           f"{case.copy.execute_sql('SELECT title FROM items WHERE id = 20')!r}")


@register_case(control={"restarts_peer": False})
def check_revoked_agent_keeps_slot(case, restarts_peer=True):
    """operations-3: the slot of a revoked source agent is dropped after it stops, also if its peer has restarted."""
    cluster = build_subscriber_cluster(case, monitor_names=("m0",))
    cluster.write_config("revoked.yaml")
    cluster.start_nodes("s0", file_name="revoked.yaml")
    cluster.start_nodes("m0", "s1", "c0")
    cluster.wait_for_status("CAUGHT_UP")
    wait_until("`nodes` shows no problem", lambda: not cluster.list_problems())
    del cluster.config["agents"][0]
    cluster.write_config()
    sleep_seconds(12)
    if restarts_peer:
        cluster.upgrade_nodes(["s1"])
    cluster.stop_nodes("s0")
    if not poll_until(lambda: "_s0_" not in case.source.execute_sql(SLOT_QUERY), 60):
        raise VerdictError(f"expected no slot of s0, got {case.source.execute_sql(SLOT_QUERY)}; `nodes` has the problems {cluster.list_problems()}")


@register_case(control={"is_trimmed": False}, extra_rows_close_lost_disks={"loses_disks": True},
               extra_rows_close_lost_disks_control={"loses_disks": True, "is_trimmed": False})
def check_extra_rows_close(case, is_trimmed=True, loses_disks=False):
    """operations-4: the finding of two extra rows stays open when the source agent reads a trimmed topic again."""
    cluster = build_topic_cluster(case, "retained", monitor_names=("m0",))
    cluster.config["audit"] = {"history_retention": "10s"}
    del cluster.config["agents"][1]
    cluster.write_config()
    cluster.start_cluster()
    for key in range(101, 116):
        replicate_rows(case, key, key)
        sleep_seconds(1.5)
    case.copy.execute_sql(build_insert(900, 901))
    cluster.add_notes({900, 901})
    if is_trimmed:
        case.call_kafka("delete-records", 50)
    if loses_disks:
        cluster.stop_nodes(*cluster.list_nodes(), is_crash=True)
        for name in ("s0", "c0"):
            cluster.delete_data_directory(name)
        cluster.start_nodes(*cluster.list_nodes())
    else:
        cluster.run_client("backup", "--output", "findings.json").check_returncode()
        cluster.config["cluster"] = "renamed"
        cluster.restore_backup("findings.json")
    if poll_until(lambda: cluster.list_statuses() == {"CAUGHT_UP"}, 45):
        closed = [(finding["id"], finding["resolution"]) for finding in cluster.call_api("m0", "findings?state=closed")[1]["findings"]]
        raise VerdictError(f"the view is CAUGHT_UP with the extra rows {case.copy.execute_sql('SELECT id FROM items WHERE id >= 900')}; closed: {closed}")
    cluster.wait_for_status("MISSING")


@register_case(control={"column": "title"}, renamed_column_table={"has_index": False}, renamed_column_table_control={"has_index": False, "column": "title"})
def check_renamed_column(case, column="heading", has_index=True):
    """operations-5: after "Rename a source column" of docs/changes.md, an intact copy behind Debezium is CAUGHT_UP."""
    def write_rows(first_key, last_key):
        case.source.execute_sql(build_insert(first_key, last_key))
        case.wait_for_records(last_key)
        if has_index:
            case.index_documents(build_documents(first_key, last_key))
        else:
            case.copy.execute_sql(build_insert(first_key, last_key))
        case.commit_offsets()

    def audit_field(attributes):
        case.audit_topic(case.build_index_config() if has_index else case.copy.build_store_config(), {"format": "debezium"},
                         gap_timeout="15s", projection={"fields": {"title": {"type": "string", **attributes}}})
    case.create_databases(TITLE_TABLE)
    case.start_debezium()
    if has_index:
        case.create_index()
    write_rows(1, 100)
    audit_field({"from": "title"})
    case.assert_baseline()
    if column != "title":
        case.source.execute_sql(f"ALTER TABLE items RENAME title TO {column}")
    write_rows(101, 110)
    sleep_seconds(20)
    case.observations.append(f"before the change of `from`: {case.describe_verdicts()}")
    audit_field({"from": column})
    sleep_seconds(10)
    write_rows(111, 120)
    if column != "title":
        sleep_seconds(20)
        case.observations.append(f"with only the new name: {case.describe_verdicts()}")
        audit_field({"expression": f"has(doc.{column}) ? doc.{column} : doc.title"})
    case.assert_caught_up()
    if findings := case.query_api("findings?state=closed")["findings"]:
        raise VerdictError(f"expected no finding at any step, got {len(findings)}")


@register_case(control={"has_finding": False}, finding_hides_loss_no_restart_control={"restarts_agent": False},
               finding_hides_loss_applied_write_control={"applies_write": True}, finding_hides_loss_idle={"is_idle": True})
def check_finding_hides_loss(case, has_finding=True, restarts_agent=True, applies_write=False, is_idle=False):
    """operations-6: after the copy agent restarts, a further loss in a subscriber whose subscription is disabled is found."""
    cluster = build_subscriber_cluster(case, monitor_names=("m0",))
    cluster.start_cluster()
    if applies_write:
        case.source.execute_sql(build_insert(101, 101))
    if has_finding:
        case.copy.execute_sql("DELETE FROM items WHERE id = 7")
        cluster.add_notes({7})
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    sleep_seconds(2)
    if not is_idle:
        case.source.execute_sql("UPDATE items SET title = 'new' WHERE id >= 80")
    sleep_seconds(7)
    if restarts_agent:
        cluster.upgrade_nodes(["c0"])
    sleep_seconds(12)
    case.copy.execute_sql("DELETE FROM items WHERE id = 60")
    if not poll_until(lambda: cluster.call_api("m0", "explain?key=60")[1].get("status") == "MISSING", 70):
        raise VerdictError(f"expected MISSING for row 60, got {cluster.run_client('explain', '--key', '60').stdout}; "
                           f"the export has {cluster.export_keys()}; {cluster.describe_verdicts()}")


@register_case(control={"definition": "DEFAULT 5"})
def check_repair_generated_column(case, definition="GENERATED ALWAYS AS (length(title)) STORED"):
    """operations-7: the runbook's script repairs two tables with the same columns, of which one is generated."""
    cluster = build_subscriber_cluster(case, f"{SCHEMA} ALTER TABLE items ADD size int {definition};", monitor_names=("m0",))
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    cluster.add_notes({7})
    cluster.run_repair_script(case.source, case.copy)
    cluster.assert_repaired()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
