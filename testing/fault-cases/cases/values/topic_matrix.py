"""Each type of each Kafka format in each kind of copy: the exact copy is CAUGHT_UP, and the smallest change is MISSING."""
import base64
import json
import struct
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal

from cases.values.registry_types import encode_fields, encode_varint, produce_bytes, start_registry
from harness.embedded_stores import LuceneWriter, RocksDbWriter
from harness.kafka import encode_avro
from harness.mysql import MySqlServer
from harness.nodes import DETECTION_SECONDS, register_case
from harness.postgresql import PUBLICATION, Server
from harness.stores import VerdictError, send_request

EPOCH = datetime(1970, 1, 1)
SCALE = 18
HEADER = encode_avro(1)
UUID = "123e4567-e89b-12d3-a456-42661417400"


@dataclass(frozen=True)
class Column:
    """The first two `values` differ least. `types` has those of the view, PostgreSQL, MySQL and OpenSearch."""
    name: str
    types: tuple
    connect: dict
    avro: object
    protobuf: str
    values: tuple


def build_logical_types(connect_type, connect_name, avro_type, avro_name):
    return {"type": connect_type, "name": connect_name}, {"type": avro_type, "logicalType": avro_name}


COLUMNS = (
    Column("flag", ("boolean", "boolean", "boolean", "boolean"), {"type": "boolean"}, "boolean", "bool", (True, False)),
    Column("small", ("integer", "int", "int", "integer"), {"type": "int32"}, "int", "int32", (2 ** 31 - 1, 2 ** 31 - 2, -2 ** 31, 0)),
    Column("large", ("integer", "bigint", "bigint", "long"), {"type": "int64"}, "long", "int64", (2 ** 53, 2 ** 53 + 1, -2 ** 63, 2 ** 63 - 1)),
    Column("single", ("float", "real", "float", "float"), {"type": "float"}, "float", "float", (19.99, 19.990002, 3.4e38, 0.0, 16777216.0)),
    Column("ratio", ("double", "float8", "double", "double"), {"type": "double"}, "double", "double",
           (0.1, 0.10000000000000002, 5e-324, 1.7976931348623157e308, 1e22, -1.0)),
    Column("price", ("decimal", "numeric(38, 18)", "decimal(38, 18)", "double"),
           {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": str(SCALE)}},
           {"type": "bytes", "logicalType": "decimal", "precision": 38, "scale": SCALE}, "confluent.type.Decimal",
           tuple(map(Decimal, ("1.000000000000000001", "1.000000000000000002", "0", "-128", "-99999999999999999999.999999999999999999")))),
    Column("title", ("string", "text", "text", "keyword"), {"type": "string"}, "string", "string",
           ("a", "a ", "", "é漢😀\\\"'\n", "null", "1.0", "\\x00", '{"a":  1}')),
    Column("data", ("string", "bytea", "blob", "keyword"), {"type": "bytes"}, "bytes", "bytes", (b"\0\xff", b"\0\xfe", b"")),
    Column("token", ("string", "uuid", "char(36)", "keyword"), *build_logical_types("string", "io.debezium.data.Uuid", "string", "uuid"),
           "string", (f"{UUID}0", f"{UUID}1")),
    Column("due", ("string", "date", "date", "date"), *build_logical_types("int32", "org.apache.kafka.connect.data.Date", "int", "date"),
           "google.type.Date", (date(2027, 1, 7), date(2027, 1, 8), date(1970, 1, 1), date(1000, 1, 1), date(9999, 12, 31))),
    Column("clock", ("string", "time", "time(6)", "keyword"), *build_logical_types("int64", "io.debezium.time.MicroTime", "long", "time-micros"),
           "google.type.TimeOfDay", (time(10, 0, 0, 1), time(10, 0, 0, 2), time(0), time(23, 59, 59, 500000))),
    *(Column(name, ("timestamp", postgresql_type, mysql_type, "date"),
             *build_logical_types("int64", "io.debezium.time.MicroTimestamp", "long", "timestamp-micros"), "google.protobuf.Timestamp",
             (datetime(2027, 1, 7, 10, 0, 0, 1), datetime(2027, 1, 7, 10, 0, 0, 2), *values))
      for name, postgresql_type, mysql_type, values in (
          ("created", "timestamp", "datetime(6)", (EPOCH, datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(1000, 1, 1), datetime.max)),
          ("updated", "timestamptz", "timestamp(6) NULL", (datetime(2038, 1, 19, 3, 14, 7, 500000),)))),
    Column("tags", ("string", "text[]", "json", "keyword"), {"type": "array", "items": {"type": "string"}}, {"type": "array", "items": "string"},
           "repeated string", (["a", "b"], ["a", "B"], ["NULL", "{,}", ""])),
)
# Each record has one value. Its other columns are null.
RECORDS = [(column, value) for column in COLUMNS for value in column.values]


def count_micros(value):
    return ((datetime.combine(EPOCH, value) if isinstance(value, time) else value) - EPOCH) // timedelta(microseconds=1)


def convert_to_base_type(value):
    """Returns the number or the bytes that stand for a logical value in Kafka Connect and Avro."""
    if isinstance(value, Decimal):
        unscaled_value = int(f"{value:.{SCALE}f}".replace(".", ""))
        return unscaled_value.to_bytes(unscaled_value.bit_length() // 8 + 1, "big", signed=True)
    if isinstance(value, (datetime, time)):
        return count_micros(value)
    return (value - EPOCH.date()).days if isinstance(value, date) else value


def format_text(value):
    """Returns the text that PostgreSQL prints for a value that JSON has no type for, and the JSON of any other."""
    if isinstance(value, (datetime, time)):
        return str(value).rstrip("0") if value.microsecond else str(value)
    if isinstance(value, bytes):
        return "\\x" + value.hex()
    return str(value) if isinstance(value, (str, date, Decimal)) else json.dumps(value)


def format_document(key, column, value, is_iso=False):
    text = value.isoformat() if is_iso and isinstance(value, datetime) else format_text(value)
    is_string = isinstance(value, (str, bytes, date, time))
    return f'{{"id": {key}, "{column.name}": {json.dumps(text) if is_string else text}}}'


def build_connect_row(key, column, value):
    value = convert_to_base_type(value)
    return {"id": key, **{other.name: None for other in COLUMNS}, column.name: base64.b64encode(value).decode() if isinstance(value, bytes) else value}


CONNECT_SCHEMA = {"type": "struct", "fields": [
    {"field": "id", "type": "int32"}, *({"field": column.name, "optional": True, **column.connect} for column in COLUMNS)]}


def encode_connect(*record):
    return json.dumps({"schema": CONNECT_SCHEMA, "payload": build_connect_row(*record)}).encode()


def encode_debezium(*record):
    fields = [{**CONNECT_SCHEMA, "field": "before"}, {**CONNECT_SCHEMA, "field": "after"},
              {"type": "struct", "field": "source", "fields": []}, {"type": "string", "field": "op"}]
    return json.dumps({"schema": {"type": "struct", "name": "shop.items.Envelope", "fields": fields},
                       "payload": {"before": None, "after": build_connect_row(*record), "source": {}, "op": "c"}}).encode()


def convert_to_json_schema(schema):
    json_type = {"int32": "integer", "int64": "integer", "float": "number", "double": "number", "bytes": "string"}.get(schema["type"], schema["type"])
    keywords = {"type": json_type, "title": schema.get("name"), "connect.parameters": schema.get("parameters"), "items": schema.get("items"),
                "connect.type": {"float": "float32", "double": "float64"}.get(schema["type"], schema["type"]) if json_type != schema["type"] else None}
    return {"oneOf": [{"type": "null"}, {name: value for name, value in keywords.items() if value}]}


def encode_avro_record(key, column, value):
    value = convert_to_base_type(value)
    if isinstance(value, bool):
        parts = [bytes([value])]
    elif isinstance(value, float):
        parts = [struct.pack("<f" if column.avro == "float" else "<d", value)]
    elif isinstance(value, list):
        parts = [len(value), *value, 0]
    else:
        parts = [len(value), value] if isinstance(value, bytes) else [value]
    index = COLUMNS.index(column)
    return encode_avro(1, key, *[0] * index, 1, *parts, *[0] * (len(COLUMNS) - index - 1))


def encode_protobuf_record(key, column, value):
    number = COLUMNS.index(column) + 2
    if isinstance(value, float):
        field = encode_varint(number << 3 | 5) + struct.pack("<f", value) if column.protobuf == "float" else encode_varint(number << 3 | 1) + struct.pack("<d", value)
    elif isinstance(value, int):
        field = encode_varint(number << 3) + encode_varint(value)
    else:
        if isinstance(value, Decimal):
            value = encode_fields(convert_to_base_type(value), 38, SCALE)
        elif isinstance(value, datetime):
            value = encode_fields(count_micros(value) // 10 ** 6, value.microsecond * 1000)
        elif isinstance(value, date):
            value = encode_fields(value.year, value.month, value.day)
        elif isinstance(value, time):
            value = encode_fields(value.hour, value.minute, value.second, value.microsecond * 1000)
        field = encode_fields(*[None] * (number - 1), value)
    return HEADER + b"\0" + encode_fields(key) + field


def build_protobuf_schema():
    imports = ("google/protobuf/timestamp", "google/type/date", "google/type/timeofday", "confluent/type/decimal")
    fields = (f"{'optional ' * (not column.protobuf.startswith('repeated'))}{column.protobuf} {column.name} = {number};"
              for number, column in enumerate(COLUMNS, 2))
    return 'syntax = "proto3"; ' + "".join(f'import "{path}.proto"; ' for path in imports) + f"message Item {{ int32 id = 1; {' '.join(fields)} }}"


def start_format(case, format_name):
    """Returns the source's options, and a function that encodes a key, a column and its value."""
    match format_name:
        case "json":
            return {}, lambda *record: format_document(*record).encode()
        case "connect":
            return {"format": "connect"}, encode_connect
        case "debezium":
            return {"format": "debezium"}, encode_debezium
        case "avro":
            fields = [{"name": "id", "type": "int"}, *({"name": column.name, "type": ["null", column.avro]} for column in COLUMNS)]
            return start_registry(case, {"type": "record", "name": "Item", "fields": fields}), encode_avro_record
        case "protobuf":
            return start_registry(case, build_protobuf_schema(), "PROTOBUF"), encode_protobuf_record
        case "json_schema":
            properties = {"id": {"type": "integer"}, **{column.name: convert_to_json_schema(column.connect) for column in COLUMNS}}
            return (start_registry(case, {"type": "object", "properties": properties}, "JSON"),
                    lambda *record: HEADER + json.dumps(build_connect_row(*record)).encode())


def format_literal(value, is_mysql):
    if isinstance(value, list) and not is_mysql:
        return f"ARRAY[{', '.join(format_literal(element, False) for element in value)}]"
    if isinstance(value, bytes) and is_mysql:
        return f"x'{value.hex()}'"
    return format_text(value) if isinstance(value, bool) else "'" + format_text(value).replace("'", "''") + "'"


class Copies:
    """One store of each kind. `configs` has their entries of `copies`."""

    def __init__(self, case):
        def build_table(type_index):
            return f"CREATE TABLE items (id int PRIMARY KEY, {', '.join(f'{column.name} {column.types[type_index]}' for column in COLUMNS)});"

        self.case, self.mysql = case, MySqlServer(case, "mysql")
        self.postgresql = Server(case, "copy", build_table(1) + PUBLICATION, timezone="UTC")
        self.mysql.execute_sql(f"CREATE DATABASE shop; USE shop; {build_table(2)}")
        case.create_index(mappings={"properties": {column.name: {"type": column.types[3]} for column in COLUMNS}})
        self.rocksdb, self.lucene = RocksDbWriter.__new__(RocksDbWriter), LuceneWriter.__new__(LuceneWriter)
        self.lucene.field_kinds = {column.name: "term" for column in COLUMNS}
        self.configs = {"postgresql": self.postgresql.build_store_config(), "opensearch": case.build_index_config(),
                        "mysql": {"connector": "mysql", "options": {"url": self.mysql.url, "user": "root", "table": "items"}}}
        for name, writer, options in (("rocksdb", self.rocksdb, {"key_layout": "d/{key}", "uses_wal": True}),
                                      ("lucene", self.lucene, {"commits_before_watermark": True})):
            writer.start_writer(case, case.directory / name)
            writer.open_store()
            self.configs[name] = {"connector": name, "health_url": f"http://127.0.0.1:{writer.port}/health",
                                  "options": {"path": str(writer.path), **options}}

    def write_records(self, records):
        """`records` has triples of a key, a column and its value."""
        for server, prefix in ((self.postgresql, ""), (self.mysql, "USE shop; SET sql_mode = 'NO_BACKSLASH_ESCAPES,STRICT_ALL_TABLES';")):
            server.execute_sql(prefix + "".join(
                f"INSERT INTO items (id, {column.name}) VALUES ({key}, {format_literal(value, bool(prefix))}) "
                f"ON {'DUPLICATE KEY UPDATE' if prefix else 'CONFLICT (id) DO UPDATE SET'} {column.name} = {format_literal(value, bool(prefix))};"
                for key, column, value in records))
        lines = "".join(f'{{"index": {{"_id": "{record[0]}"}}}}\n{format_document(*record, is_iso=True)}\n' for record in records)
        response = send_request("POST", f"{self.case.servers.get_address('opensearch')}/{self.case.identifier}/_bulk", lines)
        if json.loads(response)["errors"]:
            raise RuntimeError(f"bulk request failed: {response[response.index('error', 30):][:400]}")
        self.rocksdb.run_command("write_batch", operations=[["put", f"d/{record[0]}", format_document(*record)] for record in records])
        self.lucene.apply_documents({key: {column.name: value if isinstance(value, list) else format_text(value)} for key, column, value in records})


def list_incorrect_keys(case):
    lines = map(json.loads, send_request("GET", f"{case.api_url}/findings/export").splitlines())
    return {(line["view"], int(line["key"])) for line in lines if "kind" in line}


def describe_keys(keys):
    return [(view, RECORDS[key - 1][0].name, RECORDS[key - 1][1]) for view, key in sorted(keys)[:20]]


@register_case(**{f"{name}_types_in_each_copy": {"format_name": name} for name in ("json", "connect", "debezium", "protobuf", "json_schema")})
def check_avro_types_in_each_copy(case, format_name="avro"):
    """Five copies have each value of each type. One record for each type is then changed in each of them."""
    options, encode_record = start_format(case, format_name)
    records = [(key, *record) for key, record in enumerate(RECORDS, 1)]
    case.create_topic()
    copies = Copies(case)
    copies.write_records(records)
    produce_bytes(case, {str(record[0]).encode(): encode_record(*record) for record in records})
    case.initial_nodes = []
    case.audit_topic({}, options)
    view = {"watermark": "contiguous", "projection": {"fields": {column.name: column.types[0] for column in COLUMNS}, "null_equals_absent": True}}
    case.config["views"] = {name: view for name in copies.configs}
    [entry] = case.config["agents"][0]["copies"]
    case.config["agents"][0]["copies"] = [{**entry, **config, "view": name} for name, config in copies.configs.items()]
    if format_name not in ("json", "protobuf"):  # These have untyped values, or an empty array for a null one.
        case.config["views"]["whole_rows"] = {"watermark": "contiguous"}
        case.config["agents"][0]["copies"].append({**entry, **copies.configs["postgresql"], "view": "whole_rows"})
    (case.directory / "catchup.yaml").write_text(json.dumps(case.config))
    case.start_nodes("run")
    with case.defer_failure():
        case.assert_within(DETECTION_SECONDS, "for the exact copies", "CAUGHT_UP")
    if keys := list_incorrect_keys(case):
        raise VerdictError(f"expected no finding for the exact copies, got {describe_keys(keys)}")
    changes = [(key, column, column.values[1]) for key, column, value in records if value is column.values[0]]
    copies.write_records(changes)
    with case.defer_failure():
        case.assert_within(DETECTION_SECONDS, f"for {len(changes)} records", "MISSING",
                           lambda verdict: sum(finding["record_count"] for finding in verdict["findings"]) == len(changes))
    if keys := list_incorrect_keys(case) ^ {(view, key) for view in case.config["views"] for key, _, _ in changes}:
        raise VerdictError(f"expected findings for exactly the changed records, got differences in {describe_keys(keys)}")
