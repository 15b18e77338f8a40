"""Logical types in the less common structures of JSON Schema and Avro."""
import json
import uuid

from cases.values.registry_types import produce_bytes, start_registry
from harness.kafka import encode_avro
from harness.nodes import register_case

DAY_COUNT, DAY = 20000, "2024-10-04"
DATE = {"type": "integer", "title": "org.apache.kafka.connect.data.Date", "connect.type": "int32"}
UUID = uuid.UUID("123e4567-e89b-12d3-a456-426614174000")
BASE_URL = "https://schemas.example/"
# The schema of a column, its value in the record, and its value in the copy.
JSON_SCHEMA_COLUMNS = {
    "anchor": ({"$ref": "#day"}, DAY_COUNT, DAY),
    "fragment_id": ({"$ref": "#old-day"}, DAY_COUNT, DAY),
    "bundled": ({"$ref": "day.json"}, DAY_COUNT, DAY),
    "own_id": ({"$ref": f"{BASE_URL}item.json#/$defs/anchor"}, DAY_COUNT, DAY),
    "tuple": ({"type": "array", "items": [{"type": "integer"}, DATE]}, [1, DAY_COUNT], [1, DAY]),
    "prefix": ({"type": "array", "prefixItems": [{"type": "integer"}], "items": DATE}, [1, DAY_COUNT], [1, DAY]),
    "untyped_array": ({"items": DATE}, [DAY_COUNT], [DAY]),
    "array_or_string": ({"type": ["array", "string"], "items": DATE}, [DAY_COUNT], [DAY]),
    "additional": ({"type": "object", "properties": {"n": {}}, "additionalProperties": DATE}, {"n": 1, "a": DAY_COUNT}, {"n": 1, "a": DAY}),
    "common_and_branch": ({"type": "object", "properties": {"n": {}}, "oneOf": [{"properties": {"b": {}}}, {"properties": {"a": DATE}}]},
                          {"n": 1, "a": DAY_COUNT}, {"n": 1, "a": DAY}),
}
FIXED_UUID = ({"type": "fixed", "name": "Token", "size": 16, "logicalType": "uuid"}, [UUID.bytes], str(UUID))
AVRO_COLUMNS = {
    "big_decimal": ({"type": "bytes", "logicalType": "big-decimal"}, [3, 1, b"\x0f", 1], 1.5),
    "own_connect_name": ({"type": "int", "logicalType": "date", "connect.name": "shop.Day"}, [DAY_COUNT], DAY),
    # Avro's specification ignores a logical type that does not fit its base type.
    "string_date": ({"type": "string", "logicalType": "date"}, [DAY], DAY),
    "string_decimal": ({"type": "string", "logicalType": "decimal", "precision": 5, "scale": 2}, ["1234"], "1234"),
}


def audit_record(case, options, record, columns):
    """The record 2 has no column, and so always matches."""
    case.create_topic()
    case.create_index()
    case.call_opensearch("PUT", f"{case.identifier}/_mapping", {"properties": {name: {"type": "object", "enabled": False} for name in columns}})
    case.index_documents({1: {name: column[2] for name, column in columns.items()}, 2: {"id": 2}})
    produce_bytes(case, {b"1": record, b"2": b'{"id": 2}'})
    case.audit_topic(case.build_index_config(stored_only_fields=list(columns)), options)
    case.assert_within(20, "at the start", "CAUGHT_UP")


@register_case(control={"columns": {"pointer": ({"$ref": "#/$defs/anchor"}, DAY_COUNT, DAY)}})
def check_json_schema_structures(case, columns=JSON_SCHEMA_COLUMNS):
    """clients-r10-6: an index holds the decoded date of each column."""
    options = start_registry(case, {
        "$id": f"{BASE_URL}item.json", "type": "object", "properties": {name: column[0] for name, column in columns.items()},
        "$defs": {"anchor": {"$anchor": "day", **DATE}, "fragment": {"$id": "#old-day", **DATE}, "bundled": {"$id": f"{BASE_URL}day.json", **DATE}}}, "JSON")
    audit_record(case, options, encode_avro(1, json.dumps({name: column[1] for name, column in columns.items()}).encode()), columns)


@register_case(avro_fixed_uuid={"columns": {"token": FIXED_UUID}}, control={"columns": {"date": ({"type": "int", "logicalType": "date"}, [DAY_COUNT], DAY)}})
def check_avro_logical_types(case, columns=AVRO_COLUMNS):
    """clients-r10-7: an index holds the value that Avro's specification gives each column."""
    options = start_registry(case, {"type": "record", "name": "Item", "fields": [{"name": name, "type": column[0]} for name, column in columns.items()]})
    audit_record(case, options, encode_avro(1, *(part for column in columns.values() for part in column[1])), columns)
