#!/usr/bin/env python3
"""Shows the finds of FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list

A variant `previous-release` runs the unpacked release 73584b5f of PREVIOUS_RELEASE_DIRECTORY (default .cache/release-73584b5f).
"""
import os
import sys
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "record"))
from case_runner import MONITORS, VerdictError, build_view, main, register_case
from cluster import PROJECT_DIRECTORY

PREVIOUS_LAUNCHER = Path(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", PROJECT_DIRECTORY / ".cache/release-73584b5f"), "bin/catchup")
PREVIOUS_RELEASE = {"previous-release": {"uses_previous_release": True}}
WRONG_ROW = {"wrong-row": {"damaged_row": [-1, "live"]}}


def start_cluster(cluster, uses_previous_release):
    if uses_previous_release:
        build_command = cluster.build_command
        cluster.build_command = lambda name: [PREVIOUS_LAUNCHER, *build_command(name)[1:]] if name in cluster.nodes else build_command(name)
    cluster.start_all()
    cluster.write_keys(range(50, 60))  # Moves each watermark above the start of the history.


@register_case(views={"replica": build_view(), "cursor": build_view(shares_cursor=True), "bare": build_view(None)},
               control={"alters_column": False}, variants=PREVIOUS_RELEASE | WRONG_ROW)
def check_loss_after_ddl(cluster, alters_column=True, uses_previous_release=False, damaged_row=None):
    """regressions-1: after DDL that changes no value, a row that is lost from a copy of an idle table never becomes a finding."""
    start_cluster(cluster, uses_previous_release)
    if alters_column:
        cluster.writer.execute_sql("ALTER TABLE documents_0 ALTER COLUMN version TYPE numeric")
    cluster.sleep_seconds(15)
    cluster.wait_for_status("CAUGHT_UP")
    cluster.sleep_seconds(3)
    for applier in cluster.appliers.values():
        applier.commit_rows({"s0-7": damaged_row}, cause="damage")
    if not cluster.poll_until(lambda: cluster.has_status("MISSING"), 75):
        raise VerdictError(f"75 s after the loss of s0-7: {cluster.describe_verdicts()}")
    return cluster.describe_verdicts()


@register_case(views={"replica": build_view(), "bare": build_view(None)}, control={"alters_column": False}, variants=PREVIOUS_RELEASE | WRONG_ROW)
def check_repair_after_ddl(cluster, alters_column=True, uses_previous_release=False, damaged_row=None):
    """regressions-1: after such DDL, an open finding is no longer MISSING, and a repaired one stays open beside it."""
    start_cluster(cluster, uses_previous_release)
    cluster.sleep_seconds(5)
    for applier in cluster.appliers.values():
        applier.commit_rows({"s0-7": damaged_row, "s0-55": damaged_row}, cause="damage")
    cluster.wait_until("the findings have 4 records", lambda: cluster.count_records() == 4)
    if alters_column:
        cluster.writer.execute_sql("ALTER TABLE documents_0 ALTER COLUMN version TYPE numeric")
    cluster.sleep_seconds(15)
    for applier in cluster.appliers.values():
        applier.repair_keys(["s0-7"])
    if not cluster.poll_until(lambda: cluster.has_status("MISSING") and cluster.count_records() == 2, 65):
        raise VerdictError(f"65 s after the repair of s0-7: {cluster.describe_verdicts()}")
    return cluster.describe_verdicts()


@register_case("kafka", control={"restarts_monitor": False})
def check_outdated_lag_onset(cluster, restarts_monitor=True):
    """regressions-2: a restarted monitor dates a new lag from an earlier one, which ended while the monitor was down."""
    cluster.start_all()
    applier = cluster.appliers["replica"]
    applier.stopped_shards = {0}
    cluster.write_keys([100])
    cluster.wait_for_status("LAGGING")
    cluster.sleep_seconds(12)
    if restarts_monitor:
        cluster.kill_process(MONITORS[0], True)
    applier.stopped_shards = set()
    cluster.wait_for_status("CAUGHT_UP")
    cluster.sleep_seconds(30)
    applier.stopped_shards = {0}
    cluster.write_keys([101])
    cluster.wait_for_status("LAGGING")
    if restarts_monitor:
        cluster.start_process(MONITORS[0])
    cluster.sleep_seconds(25)
    onsets = {name: cluster.send_request(name, "incidents")[1]["incidents"][0]["onset"] for name in MONITORS}
    times = [datetime.fromisoformat(onset) for onset in onsets.values()]
    if (max(times) - min(times)).total_seconds() > 10:
        raise VerdictError(f"the onsets of one lag differ: {onsets}")
    return onsets


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
