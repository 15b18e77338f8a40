#!/usr/bin/env python3
"""Cases for the positions of Kafka logs; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list."""
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kafka"))
from kafka_harness import DETECTION_SECONDS, KafkaCluster, VerdictError, build_rows, main, register_case, sleep_seconds, wait_until


def build_event(row, operation="c", lsn=None):
    return {"before": None, "after": row, "source": {"lsn": lsn or row["id"]}, "op": operation}


def restart_nodes(case, *names, loses_disk=False):
    case.stop_nodes(*names)
    for name in (names if loses_disk else ()):
        shutil.rmtree(next(case.directory.glob(f"data/**/{name}")))
    case.start_nodes(*names)


def use_one_source_agent(case):
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0", "agent"]


def truncate_table(case, lsn):
    case.produce_records([(None, build_event(None, "t", lsn))], partition=0)
    case.copy.execute_sql("TRUNCATE items")
    case.commit_offsets()


@register_case(control={"has_writes": False}, moved_delete_source_restart={"has_writes": False, "restarts_source": True},
               moved_delete_defaults={"retention_seconds": 300, "gap_timeout": "45s"})
def check_moved_delete_busy_partition(case, has_writes=True, restarts_source=False, retention_seconds=45, gap_timeout="10s"):
    """logs-4: a key is deleted through partition 1 while partition 0 gets writes. The copy agent later loses its disk. The copy is intact."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 100), partition=0)
    case.replicate_rows(build_rows(101, 110), partition=1)
    case.source_agents, case.initial_nodes = ["source-0"], []
    case.audit_sink()
    # As with the defaults, history_retention must be well above gap_timeout; retention_seconds=20 does not show the bug.
    case.config["audit"] = {"history_retention": f"{retention_seconds}s"}
    use_one_source_agent(case)
    case.audit_sink(gap_timeout=gap_timeout)
    case.assert_baseline()
    for second in range(retention_seconds + 22):
        if second == 12:
            case.replicate_rows({1: None}, partition=1)
        if has_writes:
            case.replicate_rows(build_rows(50, 50, f"version {second}"), partition=0)
        sleep_seconds(1)
    case.assert_intact()
    if restarts_source:
        restart_nodes(case, "source-0")
        sleep_seconds(retention_seconds + 10)
    restart_nodes(case, "agent", loses_disk=True)
    case.assert_intact()


@register_case(control={"truncates": False})
def check_lag_after_truncation(case, truncates=True):
    """logs-3: an applier takes 3 s, less than max_lag, for the first insert that an idle partition gets 30 s after a TRUNCATE."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 50), build_event, partition=1)
    case.replicate_rows(build_rows(51, 100), build_event, partition=0)
    case.audit_sink({"format": "debezium"})
    case.assert_baseline()
    if truncates:
        truncate_table(case, 1000)
    case.assert_intact()
    sleep_seconds(25)
    case.produce_records({2001: build_event(build_rows(2001, 2001)[2001])}, partition=1)
    for verdicts in case.sample_verdicts(3):
        if (verdicts[1]["lag_seconds"] or 0) > 20:
            raise VerdictError(f"expected lag_seconds of at most 3, got {case.describe_positions()}")


@register_case(control={"loses_tombstones": False})
def check_election_loses_tombstones(case, loses_tombstones=True):
    """logs-2: as K30, but the entries that the unclean election drops are tombstones. The copy has no watermark, and lags in the new log."""
    cluster = KafkaCluster(case, 2, **{"unclean.leader.election.enable": "true"})
    case.create_topic(replicas=(1, 2), configs={"unclean.leader.election.enable": "true"})
    case.create_sink()
    case.replicate_rows(build_rows(1, 100))
    use_one_source_agent(case)
    case.start_catchup(case.build_source_config(), case.copy.build_store_config(), gap_timeout="15s")
    case.assert_baseline()
    cluster.stop_node(2)
    rows = dict.fromkeys(range(1, 21)) if loses_tombstones else build_rows(1, 20, "new title")
    case.produce_records(rows)
    case.apply_rows(rows)
    case.assert_within(DETECTION_SECONDS, "at position 119", "CAUGHT_UP", lambda verdict: verdict["verified_position"] == 119)
    case.stop_nodes("source-0")
    shutil.rmtree(next(case.directory.glob("**/source-0")))
    cluster.stop_node(1, is_clean=False)
    cluster.start_node(2)
    wait_until("broker 2 leads", lambda: case.run_kafka("describe")[0]["leader"] == 2)
    case.produce_records(build_rows(201, 230))
    case.start_nodes("source-0")
    sleep_seconds(40)
    if pending_keys := {key: kind for key, kind in case.export_keys().items() if int(key) > 200}:
        raise VerdictError(f"expected no finding for the pending rows 201 to 230, got {len(pending_keys)}: {sorted(pending_keys.items())[:3]}")
    case.observations.append(case.describe_verdicts())


@register_case(control={"truncates": False}, insert_after_truncation_stored={"has_watermark": True})
def check_insert_after_truncation(case, truncates=True, has_watermark=False):
    """logs-1: an applier stalls before the first insert that an idle partition gets after a TRUNCATE. The copy only lags."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 50), build_event, partition=1)
    case.replicate_rows(build_rows(51, 100), build_event, partition=0)
    if has_watermark:
        case.audit_sink({"format": "debezium"}, watermark="contiguous")
    else:
        case.start_catchup(case.build_source_config({"format": "debezium"}), case.copy.build_store_config())
    case.assert_baseline()
    if truncates:
        truncate_table(case, 1000)
    case.replicate_rows(build_rows(1001, 1010), build_event, partition=0)
    case.assert_intact()
    case.produce_records({key: build_event(row) for key, row in build_rows(2001, 2005).items()}, partition=1)
    case.assert_status_absent("MISSING", 8)
    case.observations.append(case.describe_positions())
    case.assert_status_absent("MISSING", 50)


@register_case(control={"first_key": 2001})
def check_reinsert_after_truncation(case, first_key=1):
    """logs-5: the first insert that an idle partition gets after a TRUNCATE has a truncated key. The applier stalls before it."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 50), build_event, partition=1)
    case.replicate_rows(build_rows(51, 100), build_event, partition=0)
    case.audit_sink({"format": "debezium"}, gap_timeout="10s")
    case.assert_baseline()
    truncate_table(case, 1000)
    case.assert_intact()
    rows = build_rows(first_key, first_key + 4, "new title")
    case.produce_records({key: build_event(row, lsn=2000 + key) for key, row in rows.items()}, partition=1)
    case.assert_status_absent("MISSING", 20)
    case.observations.append(case.describe_positions())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
