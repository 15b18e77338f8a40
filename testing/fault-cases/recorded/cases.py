#!/usr/bin/env python3
"""Shows the finds of FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list

Each case has three monitors, two source agents and a copy agent as separate processes. Settings are defaults unless a case names one.
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record"))
from case_runner import VerdictError, build_view, main, register_case

TWO_AGENT_VIEWS = {"replica": build_view(), "other": build_view(agent="copy-1")}


def add_note(cluster, finding):
    cluster.wait_until("the note is saved", lambda: cluster.query_api(f"findings/{finding['id']}/ack", {"note": "ticket 4711"}))


def describe_findings(cluster):
    return str([(finding["id"], finding["kind"], finding["first_key"], finding["resolution"] or "open", [note["text"] for note in finding["notes"]])
                for finding in cluster.list_findings("all")])


def move_copies(cluster):
    """Removes copy-0 from the configuration, and gives its copies to copy-1."""
    old_owner, new_owner = cluster.config["agents"][-2:]
    new_owner["copies"] += old_owner["copies"]
    cluster.config["agents"].remove(old_owner)
    cluster.write_config()


def restart_source_agents(cluster):
    for agent in cluster.source_agents:
        cluster.kill_process(agent, is_clean=True)
    for agent in cluster.source_agents:
        cluster.start_process(agent)


def change_projection(cluster):
    del cluster.config["views"]["replica"]["projection"]["fields"]["state"]
    cluster.write_config()


@register_case("kafka", shard_count=2, views={**TWO_AGENT_VIEWS, "replica": build_view(is_shared=True)}, control={"change_cluster": None},
               variants={"projection": {"change_cluster": change_projection}, "default-retention": {"retention_seconds": 300}})
def check_move_closes_skipped_delete(cluster, change_cluster=move_copies, retention_seconds=15):
    """recorded-1: moving a view closes the finding of a skipped delete as repaired, in a table that holds several partitions."""
    cluster.start_all(audit={"history_retention": f"{retention_seconds}s"})
    cluster.appliers["replica"].skipped_keys.add("s1-7")
    cluster.write_rows({"s1-7": None})
    add_note(cluster, cluster.wait_until("a finding opens", cluster.list_findings)[0])
    for number in range(100, 125 + max(60, retention_seconds)):  # The history trails the watermark by 60 s.
        cluster.write_keys([number], 1)
        cluster.sleep_seconds(1)
    if change_cluster:
        change_cluster(cluster)
    cluster.sleep_seconds(25)
    description = f"{describe_findings(cluster)}; {cluster.describe_verdicts()}"
    if not any(finding["notes"] for finding in cluster.list_findings()):
        raise VerdictError(f"the copy still serves s1-7, but no open finding has its note: {description}")
    return description


@register_case("kafka", views={**TWO_AGENT_VIEWS, "replica": build_view("max_applied")}, control={"change": "restart"},
               variants={"projection": {"change": "projection"}})
def check_move_closes_finding(cluster, change="move"):
    """recorded-2: moving a view closes, as repaired, the finding of an absent record that the source has deleted and inserted again."""
    cluster.start_all()
    applier = cluster.appliers["replica"]
    applier.skipped_keys.add("s0-7")
    applier.commit_rows({"s0-7": None}, cause="damage")
    add_note(cluster, cluster.wait_until("a finding opens", cluster.list_findings)[0])
    cluster.kill_process("copy-0")
    cluster.write_rows({"s0-7": None})
    cluster.write_keys([7, 60, 61])
    cluster.sleep_seconds(3)
    if change == "move":
        move_copies(cluster)
    else:
        if change == "projection":
            change_projection(cluster)
        cluster.start_process("copy-0")
    cluster.wait_until("every verdict has current evidence", lambda: all(verdict["evidence_current"] for verdict in cluster.get_verdicts()))
    cluster.sleep_seconds(20)
    if not any(finding["notes"] for finding in cluster.list_findings()):
        raise VerdictError(f"s0-7 was never written to the copy again, but no open finding has its note: {describe_findings(cluster)}")
    return describe_findings(cluster)


@register_case(control={"is_behind_at_start": False})
def check_lag_below_snapshot(cluster, is_behind_at_start=True):
    """recorded-3: a copy that was behind the snapshot, with the same content, is MISSING when it applies an entry above its watermark."""
    def write_transient_row():
        applier.stopped_shards = {0}
        cluster.write_rows({"s0-100": row})
        cluster.write_rows({"s0-100": None})
    cluster.start_stores()
    cluster.write_keys(range(50))
    cluster.sleep_seconds(2)
    applier, row = cluster.appliers["replica"], cluster.create_row()
    if is_behind_at_start:
        write_transient_row()
    cluster.start_nodes()
    cluster.wait_for_status("CAUGHT_UP", 120)
    if not is_behind_at_start:
        write_transient_row()
    cluster.sleep_seconds(3)
    applier.commit_rows({"s0-100": row})  # The applier stops between its next entry and the commit of its cursor.
    if cluster.poll_until(cluster.list_findings, 65):
        raise VerdictError(f"the copy has applied the log in order, and lacks only its last entry: {cluster.describe_verdicts()}")
    return cluster.describe_verdicts()


@register_case(has_durable_slots=False, control={"takes_snapshot": False})
def check_repair_after_snapshot(cluster, takes_snapshot=True):
    """recorded-4: after a new snapshot, the finding of a removed extra row merges into an unrelated finding, which gets its note."""
    cluster.start_all()
    applier = cluster.appliers["replica"]
    cluster.write_keys(range(50, 55))
    cluster.sleep_seconds(2)
    applier.commit_rows({"s0-extra": [-1, "live"]}, cause="damage")
    finding = cluster.wait_until("a finding opens", cluster.list_findings)[0]
    add_note(cluster, finding)
    if takes_snapshot:
        restart_source_agents(cluster)
        cluster.sleep_seconds(12)
        cluster.wait_for_status("MISSING")
    cluster.write_keys(range(55, 60))
    cluster.sleep_seconds(2)
    applier.commit_rows({"s0-57": [-2, "live"]}, cause="damage")
    cluster.wait_until("2 records are in findings", lambda: cluster.count_records() == 2)
    applier.repair_keys(["s0-extra"])
    if not cluster.poll_until(lambda: (cluster.query_api(f"findings/{finding['id']}") or {}).get("resolution") == "repaired", 25):
        outcome = cluster.query_api(f"findings/{finding['id']}/recheck", {"timeout_seconds": 10})
        raise VerdictError(f"25 s after the repair of s0-extra: {describe_findings(cluster)}; recheck: {outcome and outcome['outcome']}")
    return describe_findings(cluster)


@register_case(views=TWO_AGENT_VIEWS, control={"change_cluster": None},
               variants={"snapshot": {"change_cluster": restart_source_agents, "cluster_options": {"has_durable_slots": False}}})
def check_idle_loss_after_move(cluster, change_cluster=move_copies):
    """recorded-5: after an idle PostgreSQL shard with a finding has moved to another agent, no further loss in it is named."""
    cluster.start_all()
    cluster.sleep_seconds(5)
    applier = cluster.appliers["replica"]
    applier.commit_rows({"s0-7": None}, cause="damage")
    cluster.wait_until("a finding opens", cluster.list_findings)
    if change_cluster:
        change_cluster(cluster)
    cluster.sleep_seconds(15)
    applier.commit_rows({"s0-30": None}, cause="damage")
    if not cluster.poll_until(lambda: cluster.count_records() == 2, 90):
        raise VerdictError(f"s0-30 is in no finding 90 s after its loss: {cluster.describe_verdicts()}")
    return cluster.describe_verdicts()


@register_case("kafka", views={"replica": build_view("max_applied")}, control={"has_outage": False})
def check_outage_ages_new_gap(cluster, has_outage=True):
    """recorded-6: after an outage, an entry that has been in flight for seconds is MISSING, because an earlier gap of its key had not ended."""
    cluster.start_all()
    applier, old_row = cluster.appliers["replica"], cluster.source_rows["s0-7"]
    applier.skipped_keys.add("s0-7")  # Its worker coalesces a change and its reversal, which makes a no-op.
    cluster.write_keys([7])
    cluster.wait_for_status("UNKNOWN")
    cuts = cluster.cut_links([("copy-0", agent) for agent in cluster.source_agents if has_outage], "reset")
    cluster.sleep_seconds(2)
    cluster.write_rows({"s0-7": old_row})
    cluster.sleep_seconds(50)
    cluster.write_keys([7])
    cluster.sleep_seconds(1)
    cluster.restore_links(cuts)
    if cluster.poll_until(cluster.list_findings, 25):
        raise VerdictError(f"the entry at position 52 is under 26 s old, and gap_timeout is 45 s: {cluster.describe_verdicts()}")
    return cluster.describe_verdicts()


@register_case("kafka", views={"replica": build_view(None)}, control={"changes_projection": False})
def check_projection_forgets_keys(cluster, changes_projection=True):
    """recorded-7: after a new projection, the keys of a range finding in a copy without a watermark cannot be exported."""
    cluster.start_all()
    cluster.sleep_seconds(3)
    cluster.appliers["replica"].commit_rows({"s0-7": None, "s0-8": None, "s0-9": None}, cause="damage")
    cluster.wait_until("3 records are in a finding", lambda: cluster.count_records() == 3)
    if changes_projection:
        change_projection(cluster)
    for number in range(100, 175):
        cluster.write_keys([number])
        cluster.sleep_seconds(1)
    *lines, summary = cluster.query_api("findings/export")
    answer = cluster.query_api("explain?key=s0-8&skip_fields=true")["records"][0]["views"][0]
    description = f"after 75 s, the export has {len(lines)} of 3 keys, {summary}; explain s0-8: {answer['status']} {answer['message']!r}"
    if len(lines) < 3:
        raise VerdictError(description)
    return description


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
