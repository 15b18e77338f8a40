#!/usr/bin/env python3
"""Cases for Kafka partitions, broker logs and OpenSearch replicas; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list."""
import itertools
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "indexes"))
from load_stores import OpenSearchStore  # Also extends sys.path.
from kafka_harness import DETECTION_SECONDS, KafkaCluster, VerdictError, build_rows, main, register_case, sleep_seconds, wait_until
from store_harness import send_request

ORDERING_SECONDS = 12  # Exceeds twice KeyHolder.TOLERANCE_MILLIS, so the order of two writes is never in doubt.


def start_audit(case, retention_seconds=None, **topic):
    """Audits the rows 1 to 50 in partition 0 and 51 to 100 in partition 1. `retention_seconds` only shortens the run."""
    case.create_topic(2, **topic)
    case.create_sink()
    case.replicate_rows(build_rows(1, 50), partition=0)
    case.replicate_rows(build_rows(51, 100), partition=1)
    node_names, case.initial_nodes = case.initial_nodes, []
    case.audit_sink()
    if retention_seconds:
        case.config["audit"] = {"history_retention": f"{retention_seconds}s"}
    case.initial_nodes = node_names
    case.audit_sink()
    case.assert_baseline()
    sleep_seconds(ORDERING_SECONDS)


def add_partition(case, raises_shards=True):
    case.offsets[len(case.offsets)] = 0
    case.run_kafka("add-partitions", count=len(case.offsets))
    sleep_seconds(2)
    if raises_shards:
        raise_shards(case)
        case.assert_within(DETECTION_SECONDS, "with the added partition", "CAUGHT_UP")


def raise_shards(case):
    case.audit_sink()
    wait_until("the added shard is listed", lambda: len(case.get_verdicts()) == len(case.offsets))


def add_note(case):
    send_request("POST", f"{case.api_url}/findings/{case.list_findings()[0]['id']}/ack", {"note": "ticket 17"})


def assert_no_repair(case, description):
    findings = [(finding["id"], finding["shard"], finding["kind"], finding["resolution"], len(finding["notes"])) for finding in case.list_findings()]
    if any("repaired" in finding for finding in findings):
        raise VerdictError(f"{description}; (id, shard, kind, resolution, note_count): {findings}")


@register_case(control={"partition": 0})
def check_restore_after_move(case, partition=2):
    """engines-1: the table and its offsets are restored to a time before ten keys moved, and the applier has not caught up yet."""
    start_audit(case)
    add_partition(case)
    backup_offsets = dict(case.offsets)
    case.replicate_rows(build_rows(1, 10, "second"), partition=partition)
    case.assert_intact()
    case.commit_offsets(backup_offsets)
    sleep_seconds(3)
    case.apply_rows(build_rows(1, 10))
    case.assert_status_absent("MISSING", DETECTION_SECONDS)
    case.observations.append(case.describe_verdicts())


@register_case(control={"last_partition": 2})
def check_key_returns_during_lag(case, last_partition=0):
    """engines-2: ten keys move to another partition, and return to the first while the applier is stopped."""
    start_audit(case)
    add_partition(case)
    case.replicate_rows(build_rows(1, 10, "second"), partition=2)
    case.assert_intact()
    sleep_seconds(ORDERING_SECONDS)
    add_partition(case, raises_shards=False)
    case.produce_records(build_rows(1, 10, "third"), partition=last_partition)
    raise_shards(case)
    case.assert_status_absent("MISSING", DETECTION_SECONDS + 10)
    case.observations.append(case.describe_verdicts())


@register_case(control={"partition": 0})
def check_skipped_delete_closes_finding(case, partition=2):
    """engines-4: a corrupt row has a finding with a note, and the applier skips its delete in an added partition."""
    start_audit(case)
    add_partition(case)
    case.apply_rows(build_rows(7, 7, "wrong"))
    case.assert_missing(7)
    add_note(case)
    case.produce_records({7: None}, partition=partition)
    case.commit_offsets()
    omitting_count = sum(not any(verdict["findings"] for verdict in verdicts) for verdicts in case.sample_verdicts(DETECTION_SECONDS))
    assert_no_repair(case, f"row 7 is unchanged, and {omitting_count} replies list no finding")


@register_case(control={"trims_log": False})
def check_moved_keys_after_retention(case, trims_log=True):
    """engines-5: retention removes the former versions of moved keys, and the copy agent loses its disk."""
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0", "agent"]
    start_audit(case, retention_seconds=60)
    add_partition(case)
    case.replicate_rows(build_rows(1, 10, "second"), partition=2)
    case.assert_intact()
    sleep_seconds(75)
    if trims_log:
        for partition, offset in case.offsets.items():
            case.run_kafka("delete-records", partition=partition, offset=offset)
    case.stop_nodes("agent")
    shutil.rmtree(case.directory / "data/agent")
    case.start_nodes("agent")
    case.assert_caught_up()


@register_case(control={"partition": 0})
def check_election_drops_moved_key(case, partition=1):
    """engines-6: an unclean election drops the write that moved a key, and the table then lacks the key's surviving version."""
    cluster = KafkaCluster(case, 2)
    start_audit(case, replicas=(1, 2), configs={"unclean.leader.election.enable": "true"})
    cluster.stop_node(2)
    case.produce_records(build_rows(7, 7, "second"), partition=partition)
    case.apply_rows(build_rows(7, 7, "second"))
    case.assert_intact()
    cluster.stop_node(1)
    cluster.start_node(2)
    wait_until("broker 2 leads", lambda: all(state["leader"] == 2 for state in case.run_kafka("describe")))
    cluster.start_node(1)
    wait_until("broker 1 is in sync", lambda: all(len(state["isr"]) == 2 for state in case.run_kafka("describe")))
    case.assert_missing(7)
    case.apply_rows({7: None})
    sleep_seconds(10)
    case.assert_missing(7)


@register_case(control={"title": "third"})
def check_key_returns_with_former_content(case, title="title"):
    """engines-7: a key returns to its first partition with the content that it had there, and the applier skips that write."""
    start_audit(case)
    case.replicate_rows(build_rows(7, 7, "second"), partition=1)
    case.assert_intact()
    sleep_seconds(ORDERING_SECONDS)
    case.produce_records(build_rows(7, 7, title), partition=0)
    case.replicate_rows(build_rows(11, 20, "second"), partition=0)
    case.assert_missing(7)


@register_case(control={"policy": "delete"})
def check_broker_log_becomes_compacted(case, policy="compact"):
    """engines-8: retention trims an audited topic, which then gets cleanup.policy=compact. The replica is intact."""
    cluster = KafkaCluster(case, 1)
    case.create_topic(configs={"segment.ms": "1000"})
    case.produce_records(build_rows(1, 50))
    case.audit_broker_log(cluster, 1)
    case.assert_baseline()
    case.produce_records(build_rows(51, 100))
    case.assert_intact()
    case.run_kafka("delete-records", offset=50)
    sleep_seconds(45)
    case.observations.append(case.describe_verdicts())
    case.run_kafka("configure", configs={"cleanup.policy": policy})
    case.assert_status_absent("MISSING", DETECTION_SECONDS)


@register_case(control={"trims_log": False})
def check_lagging_move_after_retention(case, trims_log=True):
    """engines-5: keys whose former versions have left the topic move, and the added partition's applier lags for over history_retention."""
    start_audit(case, retention_seconds=60)
    if trims_log:
        case.run_kafka("delete-records", partition=0, offset=50)
    add_partition(case)
    case.produce_records(build_rows(1, 10, "second"), partition=2)
    sleep_seconds(2)
    case.produce_records(build_rows(11, 20, "second"), partition=0)
    case.apply_rows(build_rows(11, 20, "second"))
    case.commit_offsets({0: case.offsets[0]})
    sleep_seconds(80)
    case.apply_rows({**build_rows(1, 10, "second"), 30: None})
    case.commit_offsets()
    case.assert_missing(30)


@register_case(control={"restarted_node": "second"}, replica_restart_without_checkpoint={"loses_agent_disk": True})
def check_replica_restart_closes_finding(case, restarted_node="first", loses_agent_disk=False):
    """engines-3: the OpenSearch node whose replica has a corrupt document restarts, and keeps that document."""
    case.run_kafka("count-brokers")  # Creates the client before OpenSearchStore replaces case.servers.
    title, corrupt_title, store = "QZXJVKWPFYHB", "QZXJVJWPFYHB", OpenSearchStore(case)
    case.audit_index({**build_rows(1, 100), 7: {"id": 7, "title": title}},
                     index={"settings": {"number_of_replicas": 1}, "mappings": {"properties": {"title": {"type": "text"}}}})
    case.assert_baseline()
    store.wait_for_green()
    store.flush_store()
    for path in (case.directory / "copy/first").glob("data/nodes/0/indices/*/0/index/*.cfs"):
        with open(path, "r+b") as file:
            file.write(path.read_bytes().replace(title.encode(), corrupt_title.encode()))
    if corrupt_title not in str(case.call_opensearch("GET", f"{case.identifier}/_search?q=id:7&preference=_only_nodes:first")):
        raise RuntimeError("document 7 is intact, because no *.cfs file has its title in one piece")
    case.assert_missing(7)
    add_note(case)
    store.processes[restarted_node].terminate()
    store.processes[restarted_node].wait()
    if loses_agent_disk:
        case.stop_nodes("agent")
        shutil.rmtree(case.directory / "data/agent")
        case.start_nodes("agent")
        sleep_seconds(DETECTION_SECONDS)
    store.start_node(restarted_node)
    store.wait_for_green()
    sleep_seconds(DETECTION_SECONDS)
    if corrupt_title not in str(case.call_opensearch("GET", f"{case.identifier}/_search?q=id:7&preference=_only_nodes:first")):
        raise RuntimeError("the recovery has repaired document 7")
    assert_no_repair(case, "document 7 is still corrupt")


@register_case(control={"partition": 0})
def check_toast_update_in_added_partition(case, partition=2):
    """engines-9: the first Debezium update of a key in an added partition has a TOAST placeholder. The table is intact."""
    case.create_topic(2)
    case.create_sink("CREATE TABLE items (id int PRIMARY KEY, title text, note text)")
    for index in case.offsets:
        case.replicate_rows(build_rows(50 * index + 1, 50 * index + 50, note="large"),
                            lambda row: {"before": None, "after": row, "source": {"lsn": row["id"]}, "op": "c"}, partition=index)
    case.audit_sink({"format": "debezium"})
    case.assert_baseline()
    add_partition(case, raises_shards=False)
    case.audit_sink({"format": "debezium"})
    sleep_seconds(ORDERING_SECONDS)
    case.replicate_rows(build_rows(7, 7, "second", note="large"), lambda row: {
        "before": None, "after": {**row, "note": "__debezium_unavailable_value"}, "source": {"lsn": 101}, "op": "u"}, partition=partition)
    case.assert_status_absent("MISSING", DETECTION_SECONDS)
    case.assert_intact()


@register_case(control={"partition": 0})
def check_truncate_after_move(case, partition=1):
    """engines-10: a Debezium table with moved keys is truncated and loaded again. The copy applies every event."""
    def build_event(row, operation="c"):
        return {"before": None, "after": row, "source": {"lsn": next(lsns)}, "op": operation}

    lsns = itertools.count(1)
    case.create_topic(2)
    case.create_sink()
    for index in case.offsets:
        case.replicate_rows(build_rows(50 * index + 1, 50 * index + 50), build_event, partition=index)
    case.audit_sink({"format": "debezium"}, watermark="contiguous")
    case.assert_baseline()
    sleep_seconds(ORDERING_SECONDS)
    case.replicate_rows(build_rows(1, 10, "second"), build_event, partition=partition)
    case.assert_intact()
    case.produce_records([(None, build_event(None, "t"))], partition=1)
    case.copy.execute_sql("TRUNCATE items")
    case.commit_offsets()
    sleep_seconds(8)
    case.observations.append(case.describe_positions())
    case.replicate_rows(build_rows(1, 10), build_event, partition=partition)
    case.replicate_rows(build_rows(11, 20), build_event, partition=0)
    sleep_seconds(30)
    case.observations.append(str([(finding["shard"], finding["kind"], finding["from_position"]) for finding in case.list_findings()]))
    case.assert_intact()


@register_case(control={"partition": 0})
def check_sample_after_move(case, partition=1):
    """engines-11: check-config --sample compares an intact table after ten keys moved."""
    start_audit(case)
    case.replicate_rows(build_rows(1, 10, "second"), partition=partition)
    case.assert_intact()
    result = case.run_cli("check-config", "--config", "catchup.yaml", "--sample")
    if result.returncode:
        raise VerdictError(f"expected exit code 0, got {result.returncode}: {result.stdout[-120:]}")


@register_case(control={"partition": 0})
def check_pending_delete_in_added_partition(case, partition=2):
    """engines-12: the tombstone of a row goes to an added partition while the applier is stopped."""
    start_audit(case)
    add_partition(case)
    case.produce_records({7: None}, partition=partition)
    sleep_seconds(20)
    url = case.config["monitors"][0]["http_address"]
    explanation = case.run_cli("explain", "--key", "7", "--url", url)
    case.observations.append(f"explain exits with {explanation.returncode}: {explanation.stdout.splitlines()[-1]}")
    if case.copy.execute_sql("SELECT count(*) FROM items WHERE id = 7") != "1":
        raise RuntimeError("expected the table to hold row 7")
    if case.get_verdicts()[partition]["status"] != "LAGGING":
        raise VerdictError(f"expected LAGGING while the table serves the deleted row 7, got {case.describe_positions()}")


@register_case(control={"key": 30})
def check_pending_delete_of_trimmed_key(case, key=7):
    """engines-12: under scope: retained, a row whose insert has left the topic is deleted while the applier is stopped."""
    case.create_topic(2)
    case.create_sink()
    for partition, rows in enumerate([build_rows(51, 100), build_rows(1, 50)]):
        case.replicate_rows(rows, partition=partition)
        case.run_kafka("delete-records", partition=partition, offset=20)
    case.audit_sink(source={"scope": "retained"})
    case.assert_baseline()
    case.produce_records({key: None}, partition=1)
    sleep_seconds(20)
    if case.get_verdicts()[1]["status"] == "CAUGHT_UP":
        raise VerdictError(f"expected LAGGING while the table serves the deleted row {key}, got {case.describe_positions()}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
