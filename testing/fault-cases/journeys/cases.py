#!/usr/bin/env python3
"""Cases for keys that are rewritten constantly. Usage, from the project's root: cases.py NAME... | all | controls | list"""
import collections
import itertools
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "record"))
from case_runner import VerdictError, build_view, main, register_case
from cluster import get_time

HOT_KEY = "s0-0"
PARALLEL_VIEWS = {"replica": build_view("max_applied")}
MOVABLE_VIEWS = {"replica": build_view("max_applied"), "other": build_view(agent="copy-1")}
KAFKA = {"cluster_options": {"source": "kafka"}}


def start_hot_key_writer(cluster):
    """Writes HOT_KEY about ten times per second."""
    def write_hot_key():
        while True:
            cluster.write_rows({HOT_KEY: cluster.create_row()})
            cluster.sleep_seconds(0.1)
    cluster.start_thread(write_hot_key)


def delay_hot_key(applier, delay_seconds):
    """Commits each write of HOT_KEY, in order, `delay_seconds` after the watermark has passed it."""
    commit_rows, pending_writes = applier.commit_rows, collections.deque()

    def commit_delayed_rows(rows, watermarks=None, cause="apply"):
        if HOT_KEY in rows:
            pending_writes.append((get_time() + delay_seconds, rows.pop(HOT_KEY)))
        while pending_writes and pending_writes[0][0] <= get_time():
            rows[HOT_KEY] = pending_writes.popleft()[1]
        commit_rows(rows, watermarks, cause)
    applier.commit_rows = commit_delayed_rows


def corrupt_hot_key(applier):
    """Negates `version` in each write of HOT_KEY."""
    commit_rows = applier.commit_rows

    def commit_corrupted_rows(rows, watermarks=None, cause="apply"):
        commit_rows({key: [-row[0], row[1]] if key == HOT_KEY else row for key, row in rows.items()}, watermarks, cause)
    applier.commit_rows = commit_corrupted_rows


def require_status(cluster, status, timeout_seconds, description):
    start_time = get_time()
    if not cluster.poll_until(lambda: cluster.has_status(status), timeout_seconds):
        raise VerdictError(f"not {status} within {timeout_seconds} s {description}: {cluster.describe_verdicts()}")
    return f"{status} {get_time() - start_time:.0f} s {description}"


def move_view(cluster):
    """Moves the view `replica` from copy-0 to copy-1, by exchanging the two agents' copies."""
    first_agent, second_agent = cluster.config["agents"][-2:]
    first_agent["copies"], second_agent["copies"] = second_agent["copies"], first_agent["copies"]
    cluster.write_config()


@register_case(views=PARALLEL_VIEWS, control={"restarts_agent": False}, variants={"kafka": KAFKA})
def check_trailing_key_after_restart(cluster, restarts_agent=True):
    """journeys-1: a copy whose hot key trails the watermark by 1.5 s is CAUGHT_UP again after a restart of its agent."""
    cluster.start_all()
    delay_hot_key(cluster.appliers["replica"], 1.5)
    start_hot_key_writer(cluster)
    cluster.sleep_seconds(10)
    cluster.wait_for_status("CAUGHT_UP")
    if restarts_agent:
        cluster.kill_process("copy-0", is_clean=True)
        cluster.wait_for_status("UNKNOWN")
        cluster.start_process("copy-0")
    return require_status(cluster, "CAUGHT_UP", 40, f"after restarts_agent={restarts_agent}")


@register_case(views=PARALLEL_VIEWS, control={"delay_seconds": 0})
def check_trailing_key_at_installation(cluster, delay_seconds=1.5):
    """journeys-1: the first rebuild ends beside a hot key that trails the watermark, and a lost record is MISSING."""
    cluster.start_stores()
    cluster.write_keys(range(50))
    delay_hot_key(cluster.appliers["replica"], delay_seconds)
    start_hot_key_writer(cluster)
    cluster.start_nodes()
    cluster.wait_until("a position is verified", lambda: any(verdict["verified_position"] for verdict in cluster.get_verdicts()), 120)
    cluster.appliers["replica"].commit_rows({"s0-20": None}, cause="damage")
    return require_status(cluster, "MISSING", 100, "after the loss of s0-20")


@register_case("kafka-compacted", control=KAFKA)
def check_corrupted_hot_key(cluster):
    """journeys-2: a key of a compacted topic that the applier corrupts in every write is MISSING within 60 s."""
    cluster.kafka_settings = {"log.cleaner.min.compaction.lag.ms": 0, "log.roll.ms": 7 * 86_400_000}  # Kafka's defaults: nothing is removed.
    cluster.start_all(audit={"history_retention": "1m"})
    start_hot_key_writer(cluster)
    cluster.sleep_seconds(90)  # The history drops its first entries.
    cluster.wait_for_status("CAUGHT_UP")
    corrupt_hot_key(cluster.appliers["replica"])
    return require_status(cluster, "MISSING", 100, f"after the first corrupt write of {HOT_KEY}")


@register_case("kafka", control={"rewrites_keys": False})
def check_export_of_rewritten_keys(cluster, rewrites_keys=True):
    """journeys-3: the export of 60,000 skipped keys lists each of them once while the source rewrites them."""
    cluster.start_all()
    keys, applier = [f"s0-{number}" for number in range(100, 60_100)], cluster.appliers["replica"]
    applier.skipped_keys, applier.batch_size = set(keys), 10_000
    for index in range(0, len(keys), 1000):
        cluster.write_rows({key: cluster.create_row() for key in keys[index:index + 1000]})
    cluster.wait_until("every skipped key is in a finding", lambda: cluster.count_records() == len(keys), 120)

    def rewrite_keys():
        for key in itertools.cycle(keys):
            cluster.write_rows({key: cluster.create_row()})
            cluster.sleep_seconds(0.1)
    if rewrites_keys:
        cluster.start_thread(rewrite_keys)
    failures = []
    for _ in range(10):
        cluster.sleep_seconds(1.3)
        *lines, summary = cluster.wait_until("an export succeeds", lambda: cluster.query_api("findings/export"))
        if sorted(line["key"] for line in lines) != sorted(keys):
            failures.append(f"{len({line['key'] for line in lines})} distinct keys and {summary}")
    if failures:
        raise VerdictError(f"{len(failures)} of 10 exports differ from the {len(keys)} skipped keys; the first has {failures[0]}")


@register_case("kafka", views=MOVABLE_VIEWS, control={"change": None},
               variants={"projection": {"change": "projection"}, "postgresql": {"cluster_options": {"source": "postgresql"}}})
def check_stale_record_after_move(cluster, change="move"):
    """journeys-4: the finding of a stale record stays open through a move, although a pending version has the record's content."""
    cluster.start_all()
    applier = cluster.appliers["replica"]
    stale_row = applier.rows[HOT_KEY]
    applier.skipped_keys.add(HOT_KEY)
    cluster.write_keys([0])
    finding = cluster.wait_until("the skipped write is a finding", cluster.list_findings)[0]
    applier.stopped_shards = {0}
    cluster.write_rows({HOT_KEY: stale_row})
    cluster.write_keys([0])
    cluster.sleep_seconds(6)
    cluster.wait_until("the finding is open after the pending writes", cluster.list_findings, 5)
    if change == "move":
        move_view(cluster)
    elif change == "projection":
        del cluster.config["views"]["replica"]["projection"]["fields"]["state"]
        cluster.write_config()
    if closed_findings := cluster.poll_until(lambda: [entry for entry in cluster.list_findings("closed") if entry["resolution"] == "repaired"], 30):
        raise VerdictError(f"{closed_findings[0]['id']} closed as repaired; the copy has {applier.rows[HOT_KEY]}, and the source "
                           f"{cluster.source_rows[HOT_KEY]}: {cluster.describe_verdicts()}")
    return f"{finding['id']} stayed open"


@register_case("kafka", control={"has_hot_key": False}, variants={"postgresql": {"cluster_options": {"source": "postgresql"}}})
def check_skipped_run_with_hot_key(cluster, has_hot_key=True):
    """journeys-5: a run of skipped entries is one finding per kind, although it rewrites one of its keys."""
    cluster.start_all()
    cluster.appliers["replica"].skip_counts[0] = 10 ** 9
    cluster.write_keys([0])
    cluster.wait_for_status("MISSING")
    for number in range(100, 110):
        cluster.write_keys([0] * has_hot_key + [number])
        cluster.sleep_seconds(3)
    cluster.wait_until("every skipped key is in a finding", lambda: cluster.count_records() == 11)
    if len(findings := cluster.list_findings()) > 2:
        raise VerdictError(f"one skipped run has {len(findings)} findings: {cluster.describe_verdicts()}")


@register_case("kafka", views=MOVABLE_VIEWS, control={"moves_view": False})
def check_corrupted_hot_key_after_move(cluster, moves_view=True):
    """journeys-6: a move does not restart gap_timeout for a key that the applier corrupts in every write."""
    cluster.start_all()
    corrupt_hot_key(cluster.appliers["replica"])
    start_time = get_time()
    start_hot_key_writer(cluster)
    cluster.sleep_seconds(35)
    if moves_view:
        move_view(cluster)
    cluster.wait_until("the corrupt key is a finding", cluster.list_findings, 100)
    if (duration := get_time() - start_time) > 60:
        raise VerdictError(f"the finding opened {duration:.0f} s after the first corrupt write")


@register_case("kafka", views={"replica": build_view(None)}, control={"stops_agent": False}, variants={"cold": {"has_hot_key": False}})
def check_lost_hot_key_without_watermark(cluster, stops_agent=True, has_hot_key=True):
    """journeys-7: a hot key that a copy without a watermark loses while its agent restarts is MISSING."""
    cluster.start_all()
    if has_hot_key:
        start_hot_key_writer(cluster)
    cluster.start_thread(lambda: [(cluster.write_keys([number]), cluster.sleep_seconds(0.3)) for number in itertools.count(100)])
    cluster.sleep_seconds(10)
    if stops_agent:
        cluster.kill_process("copy-0", is_clean=True)
    cluster.appliers["replica"].skipped_keys.add(HOT_KEY)
    cluster.appliers["replica"].commit_rows({HOT_KEY: None}, cause="damage")
    if stops_agent:
        cluster.start_process("copy-0")
    return require_status(cluster, "MISSING", 100, f"after the loss of {HOT_KEY}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
