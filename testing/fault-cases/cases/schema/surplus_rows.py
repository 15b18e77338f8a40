"""Rows of a sink that Debezium's topic has deleted, or has never named."""
import json

from cases.clients.wait_slow_link import delay_requests
from harness.kafka import KafkaCluster, build_rows, register_kafka_case
from harness.nodes import DETECTION_SECONDS
from harness.stores import TITLE_TABLE, Database, VerdictError, build_insert, sleep_seconds
from steps.topics import build_event

TITLE_PROJECTION = {"fields": {"title": "string"}}


def write_config(case):
    (case.directory / "catchup.tmp").write_text(json.dumps(case.config))
    (case.directory / "catchup.tmp").replace(case.directory / "catchup.yaml")


@register_kafka_case(control={"first_operation": "c"})
def check_missed_delete_without_snapshot(case, first_operation="u"):
    """topics-r10-3: a connector without a snapshot began with an update. A sink that has missed a delete is added as a second view."""
    def get_added_verdict():
        return next((verdict for verdict in case.get_verdicts() if verdict["view"] == "added"), {"status": None})
    case.create_topic()
    case.create_sink()
    rows = build_rows(1, 100)
    case.produce_records({key: build_event(row, first_operation if key == 1 else "c") for key, row in rows.items()})
    case.produce_records([(50, {"before": rows[50], "after": None, "source": {"lsn": 101}, "op": "d"}), (50, None)])
    case.apply_rows({**rows, 50: None})
    case.replicate_rows(build_rows(102, 102), build_event)
    added_sink = Database(case, "added", f"{TITLE_TABLE}; CREATE PUBLICATION catchup FOR TABLE items; {build_insert(1, 100)}{build_insert(102, 102)}", "UTF8")
    case.initial_nodes = []
    case.audit_sink({"format": "debezium"}, watermark="contiguous", gap_timeout="5s")
    case.config["audit"] = {"history_retention": "5s"}
    write_config(case)
    case.start_nodes("run")
    case.assert_baseline()
    sleep_seconds(30)  # The history keeps gap_timeout and 15 s more.
    copies = case.config["agents"][0]["copies"]
    copies.append({**copies[0], "view": "added", **added_sink.build_store_config()})
    case.config["views"]["added"] = {"watermark": "contiguous"}
    write_config(case)
    if not any(get_added_verdict()["status"] == "MISSING" for _ in case.sample_verdicts(DETECTION_SECONDS + 10)):
        raise VerdictError(f"expected MISSING for row 50, whose delete is at offset 100, got {case.describe_verdicts()}")


@register_kafka_case(control={"padding_size": 0})
def check_marked_delete_after_large_records(case, padding_size=9000, round_trip_seconds=0.001):
    """topics-r10-4: an intact sink keeps a row that __deleted marks. 4,200 records of 9 kB precede the marker, and the broker is 1 ms away."""
    cluster = KafkaCluster(case, 1, has_client_proxies=True)
    delay_requests(cluster.client_proxies[1], round_trip_seconds)
    case.create_topic()
    case.create_sink()
    for first_id in range(1, 4200, 600):
        case.replicate_rows(build_rows(first_id, first_id + 599), lambda row: {**row, "note": "x" * padding_size, "__deleted": "false"})
    case.audit_sink({"format": "debezium"}, watermark="contiguous", projection=TITLE_PROJECTION)
    case.assert_baseline()
    case.produce_records(build_rows(7, 7, note="", __deleted="true"))
    case.commit_offsets()
    case.assert_status_absent("MISSING", 20)
    case.assert_within(10, "for the marked row", "UNKNOWN", lambda verdict: verdict["reason"] == "configuration_mismatch")


@register_kafka_case(control={"partition": 1})
def check_foreign_row_after_moved_update(case, partition=0):
    """topics-r10-3: the topic has every insert, but a key of partition 1 is updated in `partition`. The sink has a foreign row."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 20), build_event, partition=0)
    case.replicate_rows(build_rows(21, 40), build_event, partition=1)
    sleep_seconds(1)
    case.replicate_rows(build_rows(30, 30, "new title"), lambda row: build_event(row, "u", 100), partition=partition)
    case.apply_rows(build_rows(999, 999))
    case.audit_sink({"format": "debezium"}, watermark="contiguous")
    case.assert_missing(999)
