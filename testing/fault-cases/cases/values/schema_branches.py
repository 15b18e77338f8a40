"""Valid records of a JSON Schema whose branches differ in more than their own types and the names of their members."""
import json

from cases.values.registry_types import start_registry
from harness.kafka import encode_avro, register_kafka_case

LIST_BRANCH = {"type": "object", "properties": {"value": {"type": "array", "items": {"type": "string"}}}}
TEXT_BRANCH = {"type": "object", "properties": {"value": {"type": "string"}}}
UNION = {"oneOf": [LIST_BRANCH, TEXT_BRANCH]}
CONDITION = {"type": "object", "if": {"properties": {"version": {"minimum": 2}}}, "then": LIST_BRANCH, "else": TEXT_BRANCH}
LIST_VALUE, TEXT_VALUE = {"version": 2, "value": ["a", "b"]}, {"version": 1, "value": "a"}


@register_kafka_case(control={"last_value": LIST_VALUE}, json_schema_condition={"column": CONDITION},
                     json_schema_condition_control={"column": CONDITION, "last_value": LIST_VALUE})
def check_json_schema_member_types(case, column=UNION, last_value=TEXT_VALUE):
    """topics-r10-1: the sink holds each record as it was written. The last one fits only the second branch of its schema."""
    options = start_registry(case, {"type": "object", "properties": {"id": {"type": "integer"}, "detail": column}}, "JSON")
    case.create_topic()
    case.create_sink("CREATE TABLE items (id int PRIMARY KEY, detail jsonb)")
    case.replicate_rows({1: {"id": 1, "detail": LIST_VALUE}, 2: {"id": 2, "detail": last_value}},
                        lambda row: encode_avro(1, json.dumps(row).encode()))
    case.audit_sink(options)
    case.assert_within(20, "at the start", "CAUGHT_UP")
