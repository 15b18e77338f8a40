#!/usr/bin/env python3
"""Cases for explain, recheck and projections; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list.

The upgrade case needs the unpacked release of 73584b5f in PREVIOUS_RELEASE_DIRECTORY.
"""
import functools
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kafka"))
from kafka_harness import DETECTION_SECONDS, VerdictError, build_rows, encode_avro, main, register_case, sleep_seconds, wait_until
from store_harness import PROJECT_DIRECTORY, TITLE_TABLE, Database, ProcessOwner, allocate_port, build_insert

UUID_KEY = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"


def use_one_source_agent(case):
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0", "agent"]


def run_client(case, *arguments):
    return case.run_cli(*arguments, CATCHUP_URL=case.config["monitors"][0]["http_address"])


def format_output(result, max_length=300):
    return f"exit code {result.returncode}: {' '.join(result.stdout.split())[-max_length:]}"


def audit_items(case, **view):
    use_one_source_agent(case)
    case.create_databases(TITLE_TABLE)
    case.source.execute_sql(build_insert(1, 100))
    case.audit_subscriber(**view)
    case.assert_baseline()


def audit_tables(case, table_count, key_type, insert, waits_for_verdict=True):
    """Audits a subscriber of the tables items_N. `insert` fills the table named {table}."""
    tables = [f"items_{shard}" for shard in range(table_count)]
    case.create_databases(f"CREATE TABLE items (id {key_type} PRIMARY KEY, title text)"
                          + "".join(f"; CREATE TABLE {table} (LIKE items INCLUDING ALL)" for table in tables))
    case.execute_on_both("".join(insert.format(table=table, shard=shard) + ";" for shard, table in enumerate(tables)))
    case.execute_on_both(*(f"ALTER PUBLICATION {name} SET TABLE {','.join(tables)}" for name in ("items", "catchup")))
    case.create_subscription("copy_data = false")
    case.start_catchup({**case.source.build_store_config(table="items_{shard}"), "shards": table_count},
                       case.copy.build_store_config(table="items_{shard}", watermark_source="subscription"), watermark="contiguous")
    if waits_for_verdict:
        case.assert_within(150, "at the start", "CAUGHT_UP")


def assert_explain_missing(case, query, request_count=100):
    statuses = Counter()
    for _ in range(request_count):
        answer = case.query_api(f"explain?{query}")
        statuses[" ".join([answer["status"], *sorted({view["reason"] for record in answer["records"] for view in record["views"]} - {None})])] += 1
        sleep_seconds(0.05)
    if any(not status.startswith("MISSING") for status in statuses):
        raise VerdictError(f"expected MISSING for each explain?{query}, got {dict(statuses)}")
    case.observations.append(f"explain?{query} gives {dict(statuses)}")


@register_case(control={"has_standby": False})
def check_explain_standby_hides_finding(case, has_standby=True):
    """explain --key is MISSING for a key that is live in shard 0, and whose left-over row in shard 1 is an open finding."""
    case.use_separate_nodes() if has_standby else use_one_source_agent(case)
    audit_tables(case, 2, "int", "INSERT INTO {table} SELECT i + 100 * {shard}, 'title' FROM generate_series(1, 100) i")
    case.copy.execute_sql("INSERT INTO items_1 VALUES (7, 'left over')")
    case.assert_missing(7)
    assert_explain_missing(case, "key=7")


@register_case(control={"has_standby": False})
def check_explain_standby_hides_position(case, has_standby=True):
    """explain --position is MISSING for the position of an open finding."""
    case.use_separate_nodes() if has_standby else use_one_source_agent(case)
    audit_tables(case, 1, "int", "INSERT INTO {table} VALUES (0, 'title')")
    case.source.execute_sql("INSERT INTO items_0 SELECT i, 'title' FROM generate_series(1, 1000) i")
    case.assert_caught_up()
    case.copy.execute_sql("DELETE FROM items_0 WHERE id = 500")
    case.assert_missing(500)
    assert_explain_missing(case, f"shard=0&position={case.list_findings()[0]['from_position']}")


@register_case(control={"restarts_source_agent": False})
def check_explain_restart_hides_finding(case, restarts_source_agent=True):
    """explain --key is not CAUGHT_UP for the key of an open finding whose copy agent is down."""
    use_one_source_agent(case)
    case.initial_nodes = []
    audit_tables(case, 2, "int", "INSERT INTO {table} SELECT i + 100 * {shard}, 'title' FROM generate_series(1, 100) i", False)
    first_agent = case.config["agents"][0]
    case.config["agents"].append({"name": "agent-1", "address": f"127.0.0.1:{allocate_port()}", "source": False,
                                  "copies": [{**first_agent["copies"][0], "shards": "1"}]})
    first_agent["copies"][0]["shards"] = "0"
    (case.directory / "catchup.yaml").write_text(json.dumps(case.config))
    case.start_nodes("monitor", "source-0", "agent", "agent-1")
    case.assert_baseline()
    case.copy.execute_sql("INSERT INTO items_1 VALUES (7, 'left over')")
    case.assert_missing(7)
    case.stop_nodes("agent-1")
    if restarts_source_agent:
        case.stop_nodes("source-0")
        case.start_nodes("source-0")
    sleep_seconds(15)
    if (result := run_client(case, "explain", "--key", "7")).returncode not in (2, 3):
        raise VerdictError(f"expected exit code 2 or 3 for the key of an open finding, got {format_output(result)}")


@register_case(control={"damage": "DELETE FROM items WHERE id = 7", "repair": build_insert(7, 7), "key": 7})
def check_recheck_repaired_extra_row(case, damage=build_insert(777, 777), repair="DELETE FROM items WHERE id = 777", key=777):
    """findings recheck exits with 0 after the extra row of a finding was deleted."""
    audit_items(case)
    case.copy.execute_sql(damage)
    case.assert_missing(key)
    case.copy.execute_sql(repair)
    case.assert_caught_up(after_repair=True)
    if (result := run_client(case, "findings", "recheck", "f-1")).returncode != 0:
        raise VerdictError(f"expected exit code 0 for a repaired finding of a CAUGHT_UP view, got {format_output(result)}")


@register_case(control={"updates_source": False})
def check_recheck_ignores_later_keys(case, updates_source=True):
    """findings recheck does not exit with 0 while nine of the closed finding's ten records are absent again."""
    audit_items(case)
    case.source.execute_sql(build_insert(101, 110))
    case.assert_caught_up()
    case.copy.execute_sql("DELETE FROM items WHERE id > 100")
    case.assert_missing(*range(101, 111))
    finding, = case.list_findings()
    case.copy.execute_sql(build_insert(101, 110))
    case.assert_caught_up(after_repair=True)
    if updates_source:
        case.source.execute_sql("UPDATE items SET title = 'changed' WHERE id > 100")
        case.assert_caught_up()
    case.copy.execute_sql(f"DELETE FROM items WHERE id > 100 AND id <> {finding['first_key']}")
    case.assert_missing_count(9)
    if (result := run_client(case, "findings", "recheck", finding["id"])).returncode == 0:
        raise VerdictError(f"expected exit code 2 or 3 while 9 of the finding's 10 records are absent, got {format_output(result)}")


@register_case(control={"nanosecond_step": 1_000})
def check_timestamp_double_rounding(case, nanosecond_step=1):
    """A timestamptz(3) copy of nanosecond timestamps is CAUGHT_UP under 'rounding: nearest'."""
    use_one_source_agent(case)
    case.create_databases("CREATE TABLE items (id int PRIMARY KEY, created_at text)",
                          "CREATE TABLE items (id int PRIMARY KEY, created_at timestamptz(3))")
    fraction = f"lpad((floor(random() * 1e9 / {nanosecond_step})::bigint * {nanosecond_step})::text, 9, '0')"
    case.source.execute_sql("SELECT setseed(0.5);" + build_insert(1, 20_000, f"'2027-01-07T09:14:03.' || {fraction} || 'Z'"))
    case.audit_subscriber(projection={"fields": {"created_at": {"type": "timestamp", "precision": "millis", "rounding": "nearest"}}})
    case.assert_intact()


@register_case(control={"attributes": {"from": "created_at"}})
def check_expression_timestamp_digits(case, attributes=None):
    """An expression that selects fractional epoch seconds keeps their digits."""
    use_one_source_agent(case)
    case.create_databases("CREATE TABLE items (id int PRIMARY KEY, created_at numeric)")
    case.source.execute_sql(build_insert(1, 100, "1799000000 + i + 0.25"))
    case.audit_subscriber(projection={"fields": {"created_at": {
        "type": "timestamp", "epoch_unit": "seconds", "precision": "nanos", **(attributes or {"expression": "doc.created_at"})}}})
    case.assert_baseline()
    case.source.execute_sql("UPDATE items SET created_at = 1799000000.123456789 WHERE id = 7")
    case.assert_intact()


@register_case(control={"table_count": 10})
def check_explain_many_tables(case, table_count=1_000):
    """explain --key reports a lost row by its upper-case UUID in a source of 1,000 tables."""
    use_one_source_agent(case)
    audit_tables(case, table_count, "uuid", "INSERT INTO {table} VALUES (md5('{shard}')::uuid, 'title')")
    case.source.execute_sql(f"INSERT INTO items_3 VALUES ('{UUID_KEY}', 'title')")
    case.assert_caught_up()
    case.copy.execute_sql(f"DELETE FROM items_3 WHERE id = '{UUID_KEY}'")
    case.assert_missing(UUID_KEY)
    start_time = time.monotonic()
    with case.defer_failure():
        assert_explain_missing(case, f"key={UUID_KEY.upper()}", 10)
    case.observations.append(f"10 requests took {time.monotonic() - start_time:.1f} s")


def start_release(case, directory):
    for name in ("monitor", "source-0", "agent"):
        if name in case.nodes:
            case.stop_nodes(name)
        case.nodes[name] = case.start_process(name, directory / "catchup", "monitor" if name == "monitor" else "agent",
                                              "--node", name, "--config", "catchup.yaml", env=case.build_environment())
        wait_until("catchup responds", lambda: case.assert_nodes_alive() or case.query_api("status"))
        sleep_seconds(4)


def audit_trimmed_topic(case, attributes):
    """Audits 200 rows with the previous release. The topic then loses the entries of the first 100."""
    case.source_agents, case.initial_nodes = ["source-0"], []
    case.create_topic()
    case.create_sink("CREATE TABLE items (id int PRIMARY KEY, title text, size int)")
    case.replicate_rows(build_rows(1, 100, size=5))
    case.audit_sink(source={"scope": "retained"}, watermark="contiguous", projection={"fields": {
        "title": "string", "size": {"type": "integer", **({"expression": "doc.size"} if attributes is None else attributes)}}})
    start_release(case, Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"], "bin"))
    case.assert_baseline()
    case.replicate_rows(build_rows(101, 200, size=5))
    case.assert_caught_up()
    case.run_kafka("delete-records", partition=0, offset=100)


@register_case(control={"attributes": {}})
def check_upgrade_trimmed_repair(case, attributes=None, added_attributes=None):
    """After an upgrade from 73584b5f, a repair closes the finding of a row whose entry has left the topic."""
    audit_trimmed_topic(case, attributes)
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    case.assert_missing(7)
    if added_attributes:
        case.stop_nodes("monitor", "source-0", "agent")
        view, = case.config["views"].values()
        view["projection"]["fields"]["size"].update(added_attributes)
        (case.directory / "catchup.yaml").write_text(json.dumps(case.config))
    start_release(case, PROJECT_DIRECTORY)
    sleep_seconds(15)
    case.copy.execute_sql("INSERT INTO items VALUES (7, 'title 7', 5)")
    case.assert_within(DETECTION_SECONDS, "no finding after the repair", is_expected=lambda verdict: not verdict["findings"])


@register_case(control={"attributes": {"expression": "int(doc.size)"}, "added_attributes": None})
def check_upgrade_trimmed_repair_with_step(case, **arguments):
    """The same, with the upgrade step that keeps the projection. The control's expression needs none."""
    check_upgrade_trimmed_repair(case, **{"added_attributes": {"exact_numbers": False}, **arguments})


@register_case(control={"locale": "C.UTF-8"})
def check_note_ascii_locale(case, locale="C"):
    """Under the C locale, the CLI keeps the non-ASCII characters of a note, or refuses them."""
    use_one_source_agent(case)
    key, key_literal = "Z\u00fcrich", "U&'Z\\00fcrich'"
    case.create_databases("CREATE TABLE items (id text PRIMARY KEY, title text)")
    case.source.execute_sql(f"INSERT INTO items VALUES ({key_literal}, 'title'), ('Paris', 'title')")
    case.audit_subscriber()
    case.assert_baseline()
    case.copy.execute_sql(f"DELETE FROM items WHERE id = {key_literal}")
    case.assert_missing(key)
    case.build_environment = functools.partial(case.build_environment, LC_ALL=locale)
    result = run_client(case, "findings", "ack", "f-1", "--note", key)
    if result.returncode == 0 and json.dumps(key) not in json.dumps(notes := case.list_findings()[0]["notes"]):
        raise VerdictError(f"expected the note {json.dumps(key)}, got exit code 0 and {json.dumps(notes)}")


@register_case(control={"byte_count": 1_000})
def check_avro_fixed_size(case, byte_count=1_799_000_000):
    """One malformed Avro record, whose schema declares a large fixed type, affects no other key."""
    case.use_separate_nodes()
    case.create_topic()
    case.create_sink()
    url = case.start_schema_registry({schema_id: {"type": "record", "name": "Item", "fields": [
        {"name": "id", "type": "int"}, {"name": "title", "type": field_type}]}
        for schema_id, field_type in {1: "string", 2: {"type": "fixed", "name": "Title", "size": byte_count}}.items()})
    case.replicate_rows(build_rows(1, 100), lambda row: encode_avro(1, row["id"], row["title"]))
    case.audit_sink({"format": "connect", "schema_registry_url": url}, watermark="contiguous")
    case.assert_baseline()
    case.produce_records({101: encode_avro(2, 101, 1)})
    sleep_seconds(3)
    case.copy.execute_sql("DELETE FROM items WHERE id <= 10")
    case.assert_within(DETECTION_SECONDS, "for the rows 1 to 10", "MISSING")


@register_case(control={"stops_server": False})
def check_explain_other_server_down(case, stops_server=True):
    """explain --key reports a lost row by its upper-case UUID while another source server is down."""
    use_one_source_agent(case)
    schema = "CREATE TABLE items (id uuid PRIMARY KEY, title text)"
    case.create_databases(schema)
    case.source.execute_sql(f"INSERT INTO items VALUES ('{UUID_KEY}', 'title'), (gen_random_uuid(), 'title')")
    case.create_subscription()
    owner = case.enter_context(ProcessOwner(case.directory / "west"))
    west = Database(owner, "source", f"{schema}; CREATE PUBLICATION items FOR TABLE items", "UTF8")
    case.start_catchup({"connector": "postgresql", "shards": 2, "options": {"user": "postgres", "table": {"0": "items", "1": "items"}}, "servers": [
        {"name": "east", "shards": "0", "options": {"url": case.source.url}}, {"name": "west", "shards": "1", "options": {"url": west.url}}]},
        {**case.copy.build_store_config(watermark_source="subscription"), "shards": "0"}, watermark="contiguous", shards="0")
    case.assert_baseline()
    case.copy.execute_sql(f"DELETE FROM items WHERE id = '{UUID_KEY}'")
    case.assert_missing(UUID_KEY)
    if stops_server:
        owner.close()
        sleep_seconds(3)
    assert_explain_missing(case, f"key={UUID_KEY}", 3)
    assert_explain_missing(case, f"key={UUID_KEY.upper()}", 3)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
