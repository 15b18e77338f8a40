#!/usr/bin/env python3
"""Cases with three monitors; see FINDS.md. Run from the project's root: cluster_cases.py CASE... | all | controls | list."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from recorded.cases import TWO_AGENT_VIEWS, add_note, describe_findings, move_copies  # Also extends sys.path.
from case_runner import CASES, MONITORS, VerdictError, build_view, main, register_case

CASES.clear()  # The import has registered the cases of recorded.


@register_case("kafka", shard_count=2, source_agent_count=1, views={**TWO_AGENT_VIEWS, "replica": build_view(is_shared=True)},
               control={"key": "s0-7"}, variants={"down": {"stopped_monitors": MONITORS}})
def check_move_with_monitors(cluster, stopped_monitors=(), key="s1-7"):
    """moves-6: a shared table with the finding of a skipped delete moves to another agent."""
    cluster.start_all(audit={"history_retention": "15s"})
    cluster.appliers["replica"].skipped_keys.add(key)
    cluster.write_rows({key: None})
    add_note(cluster, cluster.wait_until("a finding opens", cluster.list_findings)[0])
    for number in range(100, 185):  # The history trails the watermark by 60 s.
        cluster.write_keys([number], int(key[1]))
        cluster.sleep_seconds(1)
    for monitor in stopped_monitors:
        cluster.kill_process(monitor)
    move_copies(cluster)
    cluster.sleep_seconds(20)
    for monitor in stopped_monitors:
        cluster.start_process(monitor)
    cluster.wait_until("the findings are listed", cluster.list_findings)
    cluster.sleep_seconds(25)
    if not any(finding["notes"] for finding in cluster.list_findings()):
        raise VerdictError(f"the copy still serves {key}, but no open finding has its note: {describe_findings(cluster)}")
    return describe_findings(cluster)


@register_case(source_agent_count=1, views={f"view{index}": build_view(agent=f"copy-{index}") for index in range(3)}, control={"is_mixed": False})
def check_mixed_monitors(cluster, is_mixed=True):
    """moves-7: all monitors run, one of them the release 73584b5f, and the agents of two other views are down."""
    launcher, build_command = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"], "bin/catchup"), cluster.build_command
    cluster.build_command = lambda name: [launcher, *build_command(name)[1:]] if is_mixed and name == "monitor-2" else build_command(name)
    cluster.start_all()
    while cluster.wait_until("a leader is known", lambda: (cluster.query_api("cluster") or {}).get("leader")) == "monitor-2":
        cluster.kill_process("monitor-2")
        cluster.sleep_seconds(8)
        cluster.start_process("monitor-2")
    cluster.wait_until("monitor-2 is ready", lambda: cluster.send_request("monitor-2", "/readyz")[0] == 200)
    for agent in ("copy-1", "copy-2"):
        cluster.kill_process(agent)
    return assert_skip_found(cluster, "view0")


@register_case(source_agent_count=1, control={"stops_monitor": False}, variants={"fast-link": {"is_slow": False}})
def check_slow_witness(cluster, stops_monitor=True, is_slow=True):
    """moves-8: one monitor is down, and the only copy agent answers the monitors over a slow link."""
    cluster.start_all()
    if stops_monitor:
        cluster.kill_process("monitor-2")
    cluster.cut_links([(monitor, "copy-0") for monitor in MONITORS if is_slow], "slow")
    cluster.sleep_seconds(10)
    cluster.wait_for_status("CAUGHT_UP")
    return assert_skip_found(cluster, "replica")


@register_case(source_agent_count=1, views=TWO_AGENT_VIEWS, control={"stopped_nodes": ["monitor-2"]})
def check_note_with_one_host_down(cluster, stopped_nodes=("monitor-2", "copy-1")):
    """moves-2: one of three monitors and one of two copy agents are down, and the other agent's finding gets a note."""
    cluster.start_all()
    for node in stopped_nodes:
        cluster.kill_process(node)
    assert_skip_found(cluster, "replica")
    path = f"findings/{cluster.list_findings()[0]['id']}/ack"
    replies = [cluster.send_request("monitor-0", path, {"note": "ticket 4711"}) for _ in range(3)]
    if any(code != 200 for code, _ in replies):
        raise VerdictError(f"three attempts to save a note got {replies}: {describe_findings(cluster)}")
    return describe_findings(cluster)


def assert_skip_found(cluster, view):
    cluster.appliers[view].skipped_keys.add("s0-100")
    cluster.write_keys([100, 101])
    if not cluster.poll_until(cluster.list_findings, 75):
        raise VerdictError(f"s0-100 is in no finding 75 s after its skip: {cluster.describe_verdicts()}")
    return describe_findings(cluster)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
