"""A MySQL table as the copy of a topic."""
import json
from pathlib import Path

from harness.mysql import ITEMS, MySqlServer, start_replica_set
from harness.nodes import register_case

AUDIT_SECONDS = 15


def audit_table(case, server, fields, source_url=None, **source_options):
    """With `source_url`, the watermark is the server's GTID set instead of the consumer group. A refused file passes."""
    topic = {"bootstrap_servers": case.servers.get_address("kafka"), "topic": case.topic}
    copy = {"connector": "mysql", "options": {"url": server.url, "user": "root", "table": "items", **({"source_url": source_url} if source_url else {})},
            "watermark_source": "replay" if source_url else {"connector": "kafka", "options": {**topic, "group": case.group}}}
    case.initial_nodes = []
    case.start_catchup({"connector": "kafka", "options": {**topic, **source_options}}, copy, watermark="contiguous", projection={"fields": fields})
    result = case.run_cli("check-config", "--config", "catchup.yaml")
    if result.returncode and "watermark_source" in result.stdout:
        case.observations.append(result.stdout.strip())
        return
    case.start_nodes("run")
    case.assert_within(60, "with a verdict", is_expected=lambda verdict: verdict["source"] or verdict["reason"] == "configuration_mismatch")
    case.assert_status_absent("MISSING", AUDIT_SECONDS)
    case.observations.append(case.describe_verdicts())


@register_case(control={"uses_gtid_set": False})
def check_mysql_gtid_watermark_of_topic(case, uses_gtid_set=True):
    """A topic has the changes of a MySQL primary. Its stopped replica is not MISSING."""
    primary, replica = start_replica_set(case, ITEMS)
    case.create_topic()
    for key in range(10):
        if key == 5:
            replica.wait_for_source(primary)
            replica.execute_sql("STOP REPLICA")
            case.commit_offsets()
        primary.execute_sql(f"INSERT INTO shop.items VALUES ({key}, 'first')")
        case.produce_records({key: {"id": key, "title": "first"}})
    audit_table(case, replica, {"title": "string"}, primary.url if uses_gtid_set else None)


@register_case(control={"encoded_value": "AA==", "number": 0})
def check_mysql_sink_of_debezium_bits(case, encoded_value="BQ==", number=5):
    """Debezium's type Bits is stored in a BIT column. The intact row is not MISSING."""
    sink = MySqlServer(case, "copy")
    sink.execute_sql(f"CREATE DATABASE shop; CREATE TABLE shop.items (id int PRIMARY KEY, flags bit(8)); INSERT INTO shop.items VALUES (1, 1), (2, {number})")
    schema = {"type": "struct", "fields": [{"field": "id", "type": "int32"},
                                           {"field": "flags", "type": "bytes", "name": "io.debezium.data.Bits", "parameters": {"length": "8"}}]}
    case.create_topic()
    case.produce_records({key: {"schema": schema, "payload": {"id": key, "flags": value}} for key, value in ((1, "AQ=="), (2, encoded_value))})
    case.commit_offsets()
    audit_table(case, sink, {"flags": "integer"}, format="connect")


@register_case()
def check_mysql_sink_of_debezium_types(case):
    """Each type of MySQL, with the values that Debezium 3.6 has sent for it, equals the column that it came from."""
    types = {f"c{index}": entry for index, entry in enumerate(json.loads(Path(__file__).with_name("debezium_mysql_types.json").read_text("utf-8")))}
    sink = MySqlServer(case, "copy")
    columns = ", ".join(f"{name} {entry['column']}" for name, entry in types.items())
    sink.execute_sql(f"CREATE DATABASE shop; CREATE TABLE shop.items (id int PRIMARY KEY, {columns})")
    schema = {"type": "struct", "fields": [{"field": name, **entry["schema"]} for name, entry in types.items()]}
    case.create_topic()
    for key in (0, 1):
        sink.execute_sql(f"INSERT INTO shop.items VALUES ({key}, {', '.join(entry['literals'][key] for entry in types.values())})")
        case.produce_records({key: {"schema": schema, "payload": {name: entry["values"][key] for name, entry in types.items()}}})
    case.commit_offsets()
    audit_table(case, sink, {name: entry["field"] for name, entry in types.items()}, format="debezium")
    case.assert_baseline()
