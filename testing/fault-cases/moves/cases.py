#!/usr/bin/env python3
"""Cases for keys that move between Kafka partitions; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from engines.cases import ORDERING_SECONDS, add_note, start_audit  # Also extends sys.path.
from kafka_harness import DETECTION_SECONDS, VerdictError, build_rows, main, register_case, sleep_seconds
from node_harness import CASES

CASES.clear()  # The import has registered the cases of engines.


def build_version(title):
    return build_rows(7, 7, title) if title else {7: None}


def replicate_versions(case, *versions):
    """Writes and applies each (partition, title) of key 7. A title of None is a delete."""
    for partition, title in versions:
        case.replicate_rows(build_version(title), partition=partition)
        sleep_seconds(ORDERING_SECONDS)


def assert_unverified(case, shard, position):
    sleep_seconds(15)
    if case.query_api(f"wait?view=copy&shard={shard}&position={position}&timeout_seconds=1")["verified"]:
        raise VerdictError(f"wait confirms the unapplied position {position} of shard {shard}: {case.describe_positions()}")


@register_case(control={"last_partition": 1})
def check_both_moves_in_backlog(case, last_partition=0):
    """moves-1: a key moves and returns while the applier lags. The applier then applies only the first move."""
    start_audit(case)
    case.produce_records(build_version("second"), partition=1)
    applied_offsets = dict(case.offsets)
    sleep_seconds(ORDERING_SECONDS)
    case.produce_records(build_version("third"), partition=last_partition)
    sleep_seconds(3)
    case.apply_rows(build_version("second"))
    case.commit_offsets(applied_offsets)
    case.assert_status_absent("MISSING", DETECTION_SECONDS)
    case.observations.append(case.describe_verdicts())


@register_case(control={"titles": [None]}, pending_delete_and_insert={"titles": [None, "second"]})
def check_two_pending_deletes(case, titles=(None, None)):
    """moves-3: a pending delete in another partition is followed by another pending entry of its key."""
    start_audit(case)
    position = case.offsets[1]
    for title in titles:
        case.produce_records(build_version(title), partition=1)
    assert_unverified(case, 1, position)


@register_case(control={"last_partition": 1})
def check_restore_before_return(case, last_partition=0):
    """moves-4: the offsets and the table are restored to a time before a key moved and returned."""
    start_audit(case)
    backup_offsets = dict(case.offsets)
    replicate_versions(case, (1, "second"), (last_partition, "third"))
    case.commit_offsets(backup_offsets)
    sleep_seconds(3)
    case.apply_rows(build_rows(7, 7))
    assert_unverified(case, 1, backup_offsets[1])


@register_case(control={"partition": 1})
def check_insert_after_skipped_delete(case, partition=0):
    """moves-5: a skipped delete has a finding with a note, and the key's next insert is pending in another partition."""
    start_audit(case)
    case.produce_records({7: None}, partition=1)
    case.commit_offsets()
    case.assert_missing(7)
    add_note(case)
    case.produce_records(build_version("second"), partition=partition)
    sleep_seconds(20)
    if not any(finding["notes"] and not finding["resolution"] for finding in case.list_findings()):
        raise VerdictError(f"row 7 is unchanged, but no open finding has its note: {[finding['resolution'] for finding in case.list_findings()]}; "
                           f"{case.describe_positions()}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
