"""An upgrade that decodes more structures of a JSON Schema."""
import json
import os
from pathlib import Path

from cases.values.registry_types import start_registry
from cases.values.schema_structures import DATE, DAY, DAY_COUNT
from harness.kafka import encode_avro, register_kafka_case
from harness.monitors import CURRENT_LAUNCHER
from harness.registry import SkippedCaseError
from harness.stores import wait_until


@register_kafka_case(control={"is_upgraded": False})
def check_upgrade_decodes_nested_date(case, is_upgraded=True):
    """topics-r10-6: a sink decodes a date column, and stores a nested object as it was written. It is CAUGHT_UP before the upgrade."""
    def replicate_rows(keys):
        case.replicate_rows({key: {"id": key, "created": DAY, "detail": {"day": DAY_COUNT}} for key in keys},
                            lambda row: encode_avro(1, json.dumps({**row, "created": DAY_COUNT}).encode()))

    def start_release(launcher):
        case.nodes["run"] = case.start_process("run", launcher, "run", "--config", "catchup.yaml", env=case.build_environment())
        wait_until("catchup responds", lambda: case.assert_nodes_alive() or case.query_api("status"))
        case.assert_baseline()
    if not (directory := os.environ.get("JSON_SCHEMA_RELEASE_DIRECTORY")):
        raise SkippedCaseError("JSON_SCHEMA_RELEASE_DIRECTORY must name the unpacked tarball of 04327ffc; earlier releases read no JSON Schema")
    earlier_launcher = Path(directory, "bin/catchup")
    detail = {"type": "object", "properties": {"n": {}}, "additionalProperties": DATE}
    options = start_registry(case, {"type": "object", "properties": {"id": {"type": "integer"}, "created": DATE, "detail": detail}}, "JSON")
    case.create_topic()
    case.create_sink("CREATE TABLE items (id int PRIMARY KEY, created date, detail jsonb)")
    replicate_rows(range(1, 50))
    case.initial_nodes = []
    case.audit_sink(options, watermark="contiguous")
    start_release(earlier_launcher)
    case.stop_nodes("run")
    start_release(CURRENT_LAUNCHER if is_upgraded else earlier_launcher)
    replicate_rows(range(60, 70))
    case.assert_status_absent("MISSING", 10)
