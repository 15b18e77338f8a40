#!/usr/bin/env python3
"""Faults of sharded PostgreSQL sources and of watermark sources. Run from the project's root.

Arguments: CASE... | all | controls | list. CASE-control runs CASE without its trigger.
"""
import functools
import json
import os
import re
import signal
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).resolve().parents[1] / area) for area in ("indexes", "postgresql")]
from embedded_stores import RocksDbWriter
from postgresql_harness import PUBLICATION, Server, VerdictError, audit_subscriber, format_timeline, record_timeline
from node_harness import DETECTION_SECONDS, main, register_case
from store_harness import (PROJECT_DIRECTORY, TITLE_TABLE, allocate_port, build_documents, build_insert, run_command, send_request,
                           sleep_seconds, wait_until)

SCHEMA = f"{TITLE_TABLE}; {PUBLICATION};"
ROWS = build_insert(1, 100)
NOTE = "ticket 4711"
SHARD_TABLES = ("items_0", "items_1")
SHARDED_SCHEMA = ("".join(f"{TITLE_TABLE.replace('items', table)};" for table in SHARD_TABLES)
                  + f"CREATE PUBLICATION catchup FOR TABLE {', '.join(SHARD_TABLES)};")
SHARDED_ROWS = "".join(ROWS.replace("items", table) for table in SHARD_TABLES)


def build_url(*servers):
    return f"jdbc:postgresql://{','.join(f'127.0.0.1:{server.port}' for server in servers)}/postgres"


def build_slot_watermark(*servers):
    return {"connector": "postgresql", "options": {"url": build_url(*servers), "user": "postgres", "slot": "items"}}


def get_flush_position(server):
    return server.execute_sql("SELECT pg_current_wal_flush_lsn()")


def wait_for_replay(standby, primary):
    position = get_flush_position(primary)
    wait_until("the standby has replayed the WAL", lambda: standby.execute_sql(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t")


def start_failover_pair(case):
    """Starts a primary with a subscriber, and returns the primary's physical standby."""
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0", "agent"]
    case.source = Server(case, "source", SCHEMA + ROWS)
    case.copy = Server(case, "copy", SCHEMA)
    case.copy.create_subscription(case.source)
    return Server(case, "standby", primary=case.source)


def audit_failover_pair(case):
    """Audits the subscriber with both hosts in the source's `url`, and returns the standby."""
    standby = start_failover_pair(case)
    case.start_catchup(case.source.build_store_config(url=build_url(case.source, standby)),
                       case.copy.build_store_config(watermark_source="subscription"), watermark="contiguous")
    case.assert_baseline()
    wait_for_replay(standby, case.source)
    return standby


def promote_standby(standby):
    """Also creates the subscription's slot, before the first write."""
    standby.execute_sql("SELECT pg_promote(); SELECT pg_create_logical_replication_slot('items', 'pgoutput')")


def move_subscription(case, primary):
    case.copy.execute_sql(f"ALTER SUBSCRIPTION items CONNECTION '{primary.connection_string}'")
    wait_until("the subscriber equals the new primary", lambda: case.copy.read_rows() == primary.read_rows())


def assert_no_finding_opened(case, timeline):
    if findings := case.list_findings():
        summary = [(finding["kind"], finding["record_count"], finding["resolution"]) for finding in findings[:4]]
        raise VerdictError(f"expected no finding, got {len(findings)}: {summary}; timeline: {format_timeline(timeline)}")
    case.observations.append(f"no finding; timeline: {format_timeline(timeline)}")


@register_case(control={"stops_old_primary": True})
def check_read_only_old_primary(case, stops_old_primary=False):
    """After a switchover that leaves the old primary read-only, a subscriber that lacks the new commits is not CAUGHT_UP."""
    standby = audit_failover_pair(case)
    case.source.execute_sql("ALTER SYSTEM SET default_transaction_read_only = on; SELECT pg_reload_conf()")
    if stops_old_primary:
        case.source.stop_server()
    promote_standby(standby)
    standby.execute_sql(build_insert(101, 200))
    case.assert_within(DETECTION_SECONDS, "a status other than CAUGHT_UP for a copy that lacks 100 rows", stable_seconds=10,
                       is_expected=lambda verdict: verdict["status"] != "CAUGHT_UP")


@register_case(control={"restarts_old_primary": False})
def check_restarted_old_primary(case, restarts_old_primary=True):
    """A source agent that has followed timeline 2 does not return to the old primary on timeline 1 when it reconnects."""
    standby = audit_failover_pair(case)
    case.source.stop_server(signal.SIGQUIT)
    promote_standby(standby)
    standby.execute_sql(build_insert(101, 200))
    move_subscription(case, standby)
    case.assert_within(DETECTION_SECONDS, "after the failover", "CAUGHT_UP", stable_seconds=6)
    case.copy.execute_sql("DELETE FROM items WHERE id = 150")
    case.assert_missing(150)
    if restarts_old_primary:
        case.source.start_server()
    case.stop_nodes("source-0")
    case.start_nodes("source-0")
    timeline = record_timeline(case, 30)
    keys = case.export_keys() or {}
    if set(keys) != {"150"}:
        summary = [(finding["kind"], finding["record_count"], finding["resolution"]) for finding in case.list_findings()[:4]]
        raise VerdictError(f"expected only key 150 in the open findings, got {len(keys)} keys, with 150: {'150' in keys}; "
                           f"findings: {summary}; timeline: {format_timeline(timeline)}")
    case.observations.append(format_timeline(timeline))


@register_case(control={"loses_wal": False})
def check_watermark_of_old_timeline(case, loses_wal=True):
    """After a failover that lost only WAL of other tables, commits that the subscriber has yet to receive are lag."""
    standby = audit_failover_pair(case)
    if loses_wal:
        standby.execute_sql("ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()")
        sleep_seconds(1)
    case.source.execute_sql("CREATE TABLE other AS SELECT generate_series(1, 2000)")
    sleep_seconds(5)
    case.source.stop_server(signal.SIGQUIT)
    promote_standby(standby)
    timeline = record_timeline(case, 12)
    standby.execute_sql(build_insert(101, 110) + "CREATE TABLE another AS SELECT generate_series(1, 20000)")
    timeline += record_timeline(case, 20)
    move_subscription(case, standby)
    sleep_seconds(5)
    assert_no_finding_opened(case, timeline)


@register_case(control={"lists_standby": False})
def check_slot_watermark_stays_on_standby(case, lists_standby=True):
    """A slot watermark with several hosts in its `url` recovers after a restart of the primary."""
    standby = start_failover_pair(case)
    watermark = build_slot_watermark(case.source, *[standby] * lists_standby)
    case.start_catchup(case.source.build_store_config(url=build_url(case.source, standby)),
                       {**case.copy.build_store_config(), "watermark_source": watermark}, watermark="contiguous")
    case.source.start_load("UPDATE items SET title = random()::text WHERE id = 1", 2)
    case.assert_baseline()
    case.source.stop_server()
    sleep_seconds(4)
    case.source.start_server()
    case.source.start_load("UPDATE items SET title = random()::text WHERE id = 1", 2)
    case.assert_within(DETECTION_SECONDS, "after the restart", "CAUGHT_UP", stable_seconds=3)


@register_case(control={"stop_signal": signal.SIGQUIT})
def check_suspended_watermark_server(case, stop_signal=signal.SIGSTOP):
    """With one slot watermark for each source server, a suspended server leaves the other server's shard CAUGHT_UP."""
    case.copy = Server(case, "copy", SHARDED_SCHEMA)
    servers = [Server(case, table, (SCHEMA + ROWS).replace("items", table)) for table in SHARD_TABLES]
    for server in servers:
        case.copy.execute_sql(f"CREATE SUBSCRIPTION {server.name} CONNECTION '{server.connection_string}' "
                              "PUBLICATION catchup WITH (slot_name = items)")
        server.start_load(f"UPDATE {server.name} SET title = random()::text WHERE id = 1", 5)
    source = {"connector": "postgresql", "shards": 2, "options": {"table": "items_{shard}", "user": "postgres"},
              "servers": [{"name": f"server-{shard}", "shards": str(shard), "options": {"url": server.url}}
                          for shard, server in enumerate(servers)]}
    watermarks = [{"shards": str(shard), **build_slot_watermark(server)} for shard, server in enumerate(servers)]
    case.start_catchup(source, {**case.copy.build_store_config(table="items_{shard}"), "watermark_source": watermarks})
    case.assert_baseline()
    process_ids = [servers[0].process.pid]
    if stop_signal == signal.SIGSTOP:
        process_ids += map(int, servers[0].execute_sql("SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()").split())
        for process_id in process_ids:
            case.callback(os.kill, process_id, signal.SIGCONT)
    for process_id in process_ids:
        os.kill(process_id, stop_signal)
    states = [f"{verdict['status']} {verdict['reason']}" for verdicts in case.sample_verdicts(45) for verdict in verdicts
              if verdict["shard"] == 1]
    if wrong_states := [state for state in states if not state.startswith("CAUGHT_UP")]:
        raise VerdictError(f"expected shard 1 to stay CAUGHT_UP, got {set(wrong_states)} in {len(wrong_states)} of {len(states)} samples")


def start_watermark_endpoint(case, get_response):
    """Serves get_response(shard), a pair of an HTTP status and a body, and returns the `watermark_source`."""
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = get_response(int(self.path[1:]))
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *arguments):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    case.callback(server.server_close)
    case.callback(server.shutdown)
    return {"connector": "http", "options": {"url": f"http://127.0.0.1:{server.server_port}/{{shard}}"}}


@register_case(control={"error_status": 404})
def check_http_error_of_one_shard(case, error_status=503):
    """A failing watermark URL of shard 0 does not stop the detection of a lost row in shard 1."""
    case.source, case.copy = (Server(case, name, SHARDED_SCHEMA + SHARDED_ROWS) for name in ("source", "copy"))
    statuses = [200, 200]
    watermark = start_watermark_endpoint(case, lambda shard: (statuses[shard], get_flush_position(case.source)))
    case.start_catchup({**case.source.build_store_config(table="items_{shard}"), "shards": 2},
                       {**case.copy.build_store_config(table="items_{shard}"), "watermark_source": watermark}, watermark="contiguous")
    case.assert_baseline()
    statuses[0] = error_status
    sleep_seconds(3)
    case.copy.execute_sql("DELETE FROM items_1 WHERE id = 7")
    case.assert_within(DETECTION_SECONDS, "MISSING in shard 1",
                       is_expected=lambda verdict: verdict["status"] == ("UNKNOWN", "MISSING")[verdict["shard"]])


@register_case(control={"conflicting_keys": (101,)})
def check_skip_before_second_conflict(case, conflicting_keys=(101, 111)):
    """The rows of a transaction that a subscription has skipped are MISSING, also if the next transaction fails."""
    audit_subscriber(case, SCHEMA, ROWS)
    case.copy.execute_sql("ALTER SUBSCRIPTION items SET (disable_on_error = true); "
                          f"ALTER TABLE items ADD CHECK (id NOT IN ({', '.join(map(str, conflicting_keys))}))")
    case.source.execute_sql(build_insert(101, 110) + build_insert(111, 111))
    wait_until("the subscription is disabled", lambda: case.copy.execute_sql("SELECT subenabled FROM pg_subscription") == "f")
    commit_position = re.findall(r"finished at (\w+/\w+)", (case.directory / "copy.log").read_text())[0]
    sleep_seconds(3)
    case.copy.execute_sql(f"ALTER SUBSCRIPTION items SKIP (lsn = '{commit_position}'); ALTER SUBSCRIPTION items ENABLE")
    wait_until("the origin has passed the skipped transaction", lambda: case.copy.execute_sql(
        f"SELECT bool_or(remote_lsn > '{commit_position}') FROM pg_replication_origin_status") == "t")
    case.assert_missing(*range(101, 111))


def audit_merged_table(case):
    """Audits one table without a shard column as the copy of two source tables, with the keys 1-100 and 101-200."""
    case.source = Server(case, "source", SHARDED_SCHEMA + ROWS.replace("items", "items_0") + build_insert(101, 200).replace("items", "items_1"))
    case.copy = Server(case, "copy", f"{SCHEMA} {build_insert(1, 200)} CREATE TABLE progress (position pg_lsn); "
                                     f"INSERT INTO progress VALUES ('{get_flush_position(case.source)}')")
    watermark = {"connector": "postgresql", "options": {
        "url": case.copy.url, "user": "postgres", "query": "SELECT shard, position FROM progress, generate_series(0, 1) shard"}}
    case.start_catchup({**case.source.build_store_config(table="items_{shard}"), "shards": 2},
                       {**case.copy.build_store_config(), "watermark_source": watermark}, watermark="contiguous")
    case.assert_baseline()
    apply_with_watermark(case, "CREATE TABLE other ()", "SELECT")  # Moves the watermark above the source agent's snapshot.


def apply_with_watermark(case, source_statements, copy_statements):
    case.source.execute_sql(source_statements)
    case.copy.execute_sql(f"BEGIN; {copy_statements}; UPDATE progress SET position = '{get_flush_position(case.source)}'; COMMIT")
    sleep_seconds(3)


@register_case(control={"moved_key": 8})
def check_finding_of_moved_row(case, moved_key=7):
    """A finding is not `repaired`, and keeps its note, when its record moves to another shard and stays absent."""
    audit_merged_table(case)
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    case.assert_missing(7)
    [finding] = case.list_findings()
    send_request("POST", f"{case.api_url}/findings/{finding['id']}/ack", {"note": NOTE})
    apply_with_watermark(case, f"WITH moved AS (DELETE FROM items_0 WHERE id = {moved_key} RETURNING *) "
                               "INSERT INTO items_1 TABLE moved", "SELECT")
    case.assert_missing(7)
    findings = [(finding["shard"], finding["resolution"], NOTE in str(finding)) for finding in case.list_findings()]
    if any(resolution == "repaired" or not has_note for _, resolution, has_note in findings):
        raise VerdictError(f"expected no repair and a kept note for the absent row 7, got (shard, resolution, has_note) = {findings}")


@register_case(control={"hides_table": False})
def check_unreadable_table_hides_loss(case, hides_table=True):
    """A source table that cannot be read does not stop the detection of a lost row in another shard of a merged copy."""
    audit_merged_table(case)
    if hides_table:
        case.source.execute_sql("ALTER PUBLICATION catchup DROP TABLE items_1")
    sleep_seconds(5)
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    case.assert_missing(7)


@register_case(control={"flush_count": 2})
def check_rocksdb_unlogged_loss(case, flush_count=1):
    """A verified record whose unlogged delete was flushed is not lag."""
    unlogged = {"uses_wal": False, "writes_watermark": False}
    writer = RocksDbWriter(case)
    writer.open_store()
    writer.replicate_documents(build_documents(1, 100), **unlogged)
    writer.run_command("flush_family")
    case.commit_offsets()
    writer.start_audit(uses_group=True)
    case.assert_baseline()
    for _ in range(flush_count):
        sleep_seconds(3)
        writer.apply_documents({7: None}, **unlogged)
        writer.run_command("flush_family")
    case.assert_within(DETECTION_SECONDS, "MISSING or UNKNOWN for the lost record", stable_seconds=10,
                       is_expected=lambda verdict: verdict["status"] in ("MISSING", "UNKNOWN"))


@register_case(control={"locale": "C.UTF-8"})
def check_example_plugin_locale(case, locale="C"):
    """The example plugin reports no finding for an intact record with a non-ASCII key."""
    plugin_directory, class_directory = PROJECT_DIRECTORY / "examples/plugin/src/main", case.directory / "classes"
    run_command(Path(os.environ["JAVA_HOME"], "bin/javac"), "-cp", PROJECT_DIRECTORY / "cli/target/lib/*", "-d", class_directory,
                *plugin_directory.rglob("*.java"))
    keys = ("Paris", "Z\u00fcrich")
    case.source = Server(case, "source", f"CREATE TABLE items (id text PRIMARY KEY); {PUBLICATION};"
                         + "".join(f"INSERT INTO items VALUES (convert_from('\\x{key.encode().hex()}', 'UTF8'));" for key in keys))
    (case.directory / "copy").mkdir()
    for key in keys:
        (case.directory / "copy" / f"{key}.json").write_text(json.dumps({"id": key}))
    watermark = start_watermark_endpoint(case, lambda shard: (200, get_flush_position(case.source)))
    case.build_environment = functools.partial(case.build_environment, LC_ALL=locale,
                                               CATCHUP_CLASSPATH=f"{class_directory}:{plugin_directory / 'resources'}")
    case.start_catchup(case.source.build_store_config(), {
        "connector": "json-files", "options": {"path": str(case.directory / "copy")}, "watermark_source": watermark,
        "health_url": watermark["options"]["url"].format(shard=0)}, watermark="contiguous")
    case.assert_intact()


@register_case(control={"lists_standby": False})
def check_query_watermark_stays_on_standby(case, lists_standby=True):
    """After a restart of the primary, a query watermark is not taken from a standby whose replay is paused."""
    case.source = Server(case, "source", f"{SCHEMA} {ROWS} CREATE TABLE progress AS SELECT pg_current_wal_lsn() AS position")
    case.copy = Server(case, "copy", SCHEMA + ROWS)
    standby = Server(case, "standby", primary=case.source)
    watermark = {"connector": "postgresql", "options": {
        "url": build_url(case.source, *[standby] * lists_standby), "user": "postgres", "query": "TABLE progress"}}
    case.start_catchup(case.source.build_store_config(url=build_url(case.source, standby)),
                       {**case.copy.build_store_config(), "watermark_source": watermark}, watermark="contiguous")
    case.assert_baseline()
    case.source.stop_server()
    sleep_seconds(4)
    case.source.start_server()
    case.assert_within(DETECTION_SECONDS, "after the restart", "CAUGHT_UP", stable_seconds=3)
    save_progress = "UPDATE progress SET position = pg_current_wal_flush_lsn()"
    case.source.execute_sql(save_progress)
    wait_for_replay(standby, case.source)
    standby.execute_sql("SELECT pg_wal_replay_pause()")
    case.source.execute_sql(build_insert(101, 102))
    case.copy.execute_sql(build_insert(102, 102))
    case.source.execute_sql(save_progress)
    case.assert_missing(101)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
