#!/usr/bin/env python3
"""Shows the finds of FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list

Each case has three monitors, two source agents and a copy agent as separate processes. Settings are defaults unless a case names one.
"""
import collections
import sys
from datetime import datetime
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "record"))
from case_runner import MONITORS, VerdictError, build_view, main, register_case
from cluster import get_time


def explain_key(cluster, key):
    reply = cluster.query_api(f"explain?key={key}&skip_fields=true")
    return reply and reply["records"][0]["views"][0]


def add_note(cluster, finding):
    cluster.wait_until("the note is saved", lambda: cluster.query_api(f"findings/{finding['id']}/ack", {"note": "ticket 4711"}))


def describe_findings(findings):
    return [(item["id"], item["kind"], item["from_position"], item["to_position"], item["record_count"], len(item["notes"])) for item in findings]


@register_case("kafka", control={"restarts_monitors": False})
def check_outdated_table_splits_finding(cluster, restarts_monitors=True):
    """load-1: after a power failure, a finding that had grown since the agent's last checkpoint counts its records twice."""
    cluster.start_all()
    applier = cluster.appliers["replica"]
    applier.skip_counts[0] = 20
    cluster.write_keys(range(100, 110))
    add_note(cluster, cluster.wait_until("a finding opens", cluster.list_findings)[0])
    cluster.sleep_seconds(12)
    for number in range(110, 120):
        cluster.write_keys([number])
        cluster.sleep_seconds(0.25)
    cluster.wait_until("the finding has 20 records", lambda: cluster.count_records() == 20)
    names = ["copy-0", *MONITORS * restarts_monitors]
    for name in names:
        cluster.kill_process(name)
    for name in names:
        cluster.start_process(name)
    cluster.wait_for_status("MISSING")
    cluster.sleep_seconds(60)
    findings, summary = cluster.list_findings(), cluster.query_api("findings/export")[-1]["summary"]
    applier.repair_keys(["s0-100"])
    cluster.sleep_seconds(15)
    answer = explain_key(cluster, "s0-100")
    description = f"20 records are absent; findings {describe_findings(findings)}; export {summary}; 15 s after its repair, s0-100 is {answer['status']}"
    if sum(finding["record_count"] for finding in findings) != 20 or not summary["complete"] or answer["status"] != "CAUGHT_UP":
        raise VerdictError(description)
    return description


@register_case("kafka", views={"replica": build_view("max_applied")}, control={"changes_projection": False})
def check_explain_hides_open_finding(cluster, changes_projection=True):
    """load-2: after a change of the projection, explain says LAGGING for the keys of an open finding."""
    cluster.start_all()
    cluster.appliers["replica"].skip_counts[0] = 3
    cluster.write_keys(range(100, 105))
    cluster.wait_until("a finding has 3 records", lambda: cluster.count_records() == 3)
    if changes_projection:
        del cluster.config["views"]["replica"]["projection"]["fields"]["state"]
        cluster.write_config()
    answers, end_time = collections.Counter(), get_time() + 20
    while get_time() < end_time:
        answer = explain_key(cluster, "s0-101")
        answers[answer["status"], answer["message"] if answer["status"] == "LAGGING" else ""] += 1
        cluster.sleep_seconds(0.1)
    description = f"explain for s0-101, which was skipped a minute ago and is in an open finding: {dict(answers)}"
    if any(status == "LAGGING" for status, _ in answers):
        raise VerdictError(description)
    return description


@register_case("kafka", control={"restarts_agent": False})
def check_restart_splits_run(cluster, restarts_agent=True):
    """load-3: after a clean restart of the copy agent, the rest of a skipped run is a second finding without the note."""
    cluster.start_all()
    cluster.appliers["replica"].skip_counts[0] = 20
    cluster.write_keys(range(100, 110))
    cluster.wait_until("a finding has 10 records", lambda: cluster.count_records() == 10)
    add_note(cluster, cluster.list_findings()[0])
    if restarts_agent:
        cluster.kill_process("copy-0", is_clean=True)
        cluster.start_process("copy-0")
    cluster.sleep_seconds(3)
    cluster.wait_for_status("MISSING")
    cluster.write_keys(range(110, 120))
    cluster.wait_until("the findings have 20 records", lambda: cluster.count_records() == 20)
    description = f"the applier skipped the 20 consecutive entries 50 to 69; findings {describe_findings(cluster.list_findings())}"
    if len(cluster.list_findings()) > 1:
        raise VerdictError(description)
    return description


@register_case("kafka", views={"replica": build_view("max_applied"), "other": build_view(agent="copy-1")}, control={"moves_view": False})
def check_move_restarts_gap_timeout(cluster, moves_view=True):
    """load-4: a skipped entry is named after over 60 s if its view moves to another copy agent meanwhile."""
    cluster.start_all()
    cluster.appliers["replica"].skip_counts[0] = 1
    cluster.write_keys([100, 101])
    start_time = get_time()
    cluster.sleep_seconds(35)
    if moves_view:
        old_owner, new_owner = cluster.config["agents"][-2:]
        new_owner["copies"] += old_owner["copies"]
        cluster.config["agents"].remove(old_owner)
        cluster.write_config()
    cluster.wait_until("a finding opens", cluster.list_findings, 90)
    description = f"the skip of s0-100 was named after {get_time() - start_time:.0f} s"
    if get_time() - start_time > 70:
        raise VerdictError(description)
    return description


@register_case("kafka", control={"client_count": 1})
def check_notes_out_of_order(cluster, client_count=16):
    """load-5: concurrent notes are not listed oldest first."""
    cluster.start_all()
    cluster.appliers["replica"].commit_rows({"s0-7": None}, cause="damage")
    finding, leader = cluster.wait_until("a finding opens", cluster.list_findings)[0], cluster.query_api("cluster")["leader"]

    def add_notes(client_index):
        for index in range(80 // client_count):
            cluster.send_request(leader, f"findings/{finding['id']}/ack", {"note": f"note {client_index}-{index}"})
    for thread in [cluster.start_thread(add_notes, client_index) for client_index in range(client_count)]:
        thread.join()
    times = [datetime.fromisoformat(note["time"]) for note in cluster.list_findings()[0]["notes"]]
    inversion_count = sum(earlier > later for earlier, later in zip(times, times[1:]))
    description = f"{inversion_count} of {len(times)} notes have an earlier time than their predecessor"
    if inversion_count:
        raise VerdictError(description)
    return description


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
