"""Backups, restores and rebuilds of the monitors' state."""
import shutil

from harness.case_cluster import register_cluster_case
from harness.monitors import Cluster, poll_until
from harness.nodes import register_case
from harness.procedures import PREVIOUS_LAUNCHER
from harness.recorded_cluster import MONITORS
from harness.stores import VerdictError, sleep_seconds, wait_until
from harness.upgrades import UpgradeCluster
from steps.commands import require_success, run_cluster_client
from steps.procedures import ONE_MONITOR, THREE_MONITORS, UNDISTURBED, Procedure, list_leader_first, run_checked_cli, start_with_note


@register_case(control={"monitor_names": ("m0", "m0", "m0")})
def check_alternating_backups(case, monitor_names=("m1", "m0", "m1")):
    """After the loss of the monitors' disks during an upgrade, scheduled backups keep the last copy of the notes."""
    def run_backup(name):
        return cluster.run_cli("backup", "--output", "findings.json", "--url", cluster.monitor_entries[name]["http_address"]).returncode
    cluster = UpgradeCluster(case, ("m0", "m1", "m2"), ("s0",))
    cluster.start_cluster()
    cluster.create_findings()
    cluster.restart_nodes("m0")
    wait_until("m0 gives a backup", lambda: run_backup("m0") == 0)
    first_backup = (case.directory / "findings.json").read_bytes()
    cluster.stop_nodes(*cluster.list_monitors(), is_crash=True)
    for name in cluster.list_monitors():
        cluster.delete_data_directory(name)
    # Earlier monitors cannot apply this release's record of the loss, so one of them must win the first election.
    cluster.start_nodes(*cluster.list_monitors(), launcher=PREVIOUS_LAUNCHER)
    wait_until("the monitors are ready", lambda: cluster.is_ready(*cluster.list_monitors()))
    cluster.restart_nodes("m0")
    wait_until("the monitors are ready", lambda: cluster.is_ready(*cluster.list_monitors()))
    exit_codes = [run_backup(name) for name in monitor_names]
    paths = sorted(case.directory.glob("findings.json*"))
    summary = f"exit_codes={exit_codes}, files: {[path.name for path in paths]}, notes: {cluster.get_notes('m0')}"
    if not any(path.read_bytes() == first_backup for path in paths):
        raise VerdictError(f"expected a file with the backup that has the notes, got {summary}")
    case.observations.append(summary)


@register_case(control={"loses_disks": False})
def check_upgraded_leader_after_disk_loss(case, loses_disks=True):
    """L9: all monitors lose their disks during an upgrade, and an upgraded one leads. None denies a finding, and none is lost."""
    def assert_no_denial():
        for name in cluster.list_monitors():
            if cluster.get_verdict(name)["status"] in ("CAUGHT_UP", "LAGGING") or cluster.get_notes(name) == {}:
                raise VerdictError(f"expected {name} to be UNKNOWN or to list the findings, got {cluster.get_verdict(name)}")
    cluster = UpgradeCluster(case, ("m0", "m1", "m2"), ("s0",))
    cluster.start_cluster()
    cluster.create_findings()
    cluster.restart_nodes("m0")
    cluster.stop_nodes(*cluster.list_monitors(), is_crash=True)
    for name in cluster.list_monitors() if loses_disks else ():
        cluster.delete_data_directory(name)
    cluster.start_nodes("m0", "m1")
    cluster.start_nodes("m2", launcher=PREVIOUS_LAUNCHER)
    for _ in range(30):
        sleep_seconds(1)
        assert_no_denial()
    cluster.restart_nodes("m2", "s0", "c0")
    if not poll_until(lambda: assert_no_denial() or set(cluster.export_keys() or ()) == cluster.damaged_keys, 90):
        raise VerdictError(f"expected findings of {cluster.damaged_keys} after the upgrade, got {cluster.export_keys()}")


@register_case(control=UNDISTURBED)
def check_backup_and_restore(case, kills_nodes=True):
    """docs/monitors.md: restores a backup into the same monitors, and into others of a renamed cluster."""
    cluster = Procedure(case, kills_nodes).start_with_notes()
    for cluster_name, names in (("operator", ("m0", "m1", "m2")), ("renamed", ("n0", "n1", "n2"))):
        cluster.run_checked_cli("backup", "--url", cluster.get_url(), "--output", "findings.json")
        cluster.stop_nodes(*cluster.list_monitors())
        for name in cluster.list_monitors():
            cluster.delete_data_directory(name)
        cluster.config["cluster"] = cluster_name
        cluster.set_monitors(*names)
        cluster.restore_backup()
        cluster.assert_intact(f"restored as {cluster_name}")


@register_case(control={"restores_again": False})
def check_restore_beside_surviving_log(case, restores_again=True):
    """operator-2: in a cluster that began with a restore, a surviving log prevails over a second restore."""
    cluster, expected_notes = start_with_note(case, THREE_MONITORS)
    url = cluster.monitor_entries["m0"]["http_address"]
    run_checked_cli(cluster, "backup", "--url", url, "--output", "first.json")
    cluster.stop_nodes(*THREE_MONITORS)
    for name in THREE_MONITORS:
        cluster.delete_data_directory(name)
    run_checked_cli(cluster, "restore", "--config", "catchup.yaml", "--node", "m0", "first.json")
    cluster.start_nodes(*THREE_MONITORS)
    cluster.assert_notes(expected_notes, "after the first restore")
    [finding_id] = expected_notes
    cluster.add_note("m0", finding_id, "ticket 2")
    expected_notes[finding_id].append("ticket 2")
    run_checked_cli(cluster, "backup", "--url", url, "--output", "second.json")
    leader, restored, other = list_leader_first(cluster)
    cluster.stop_nodes(restored, is_crash=True)
    cluster.delete_data_directory(restored)
    if restores_again:
        cluster.run_cli("restore", "--config", "catchup.yaml", "--node", restored, "second.json")  # A refusal is legitimate.
    cluster.start_nodes(restored)
    with case.defer_failure():
        cluster.assert_notes(expected_notes, f"after {restored} returned", timeout_seconds=40)
    cluster.stop_nodes(*THREE_MONITORS)
    cluster.start_nodes(leader, other)  # One of the two intact monitors becomes the leader.
    poll_until(lambda: cluster.call_api(leader, "cluster")[1].get("leader"), 30)
    cluster.start_nodes(restored)
    cluster.assert_notes(expected_notes, "after a restart of all monitors")
    case.source.execute_sql("INSERT INTO items VALUES (501, 'a'); INSERT INTO items VALUES (502, 'b')")
    case.wait_for_equal_rows("max(id)")
    case.copy.execute_sql("DELETE FROM items WHERE id = 502")
    wait_until("a second finding is open", lambda: len(cluster.get_notes(leader) or ()) == 2)
    sleep_seconds(10)
    cluster.assert_notes(cluster.get_notes(leader), "10 s after a second finding opened")


@register_case(control={"new_name": "operator"})
def check_rename_cluster(case, new_name="renamed"):
    """operator-8: a monitor restarts after a change to `cluster`, or at least after that change is reverted."""
    cluster, expected_notes = start_with_note(case, ONE_MONITOR)
    cluster.stop_nodes("m0")
    for name in (new_name, "operator"):
        cluster.config["cluster"] = name
        cluster.write_config("monitor.yaml")
        cluster.start_nodes("m0", file_name="monitor.yaml")
        poll_until(lambda: cluster.is_ready("m0") or cluster.has_exited("m0"), 40)
        if not cluster.has_exited("m0"):
            break
        if name != "operator":
            case.observations.append(f"with cluster={name}, m0 exited: {cluster.read_log('m0').splitlines()[-1][-130:]}")
    cluster.assert_notes(expected_notes, f"with cluster={name}")


@register_cluster_case("kafka", control={"loses_disks": False}, variants={"with-quorum": {"has_quorum": True}})
def check_rebuild_reports_no_findings(cluster, loses_disks=True, has_quorum=False):
    """record-8: while findings are rebuilt, /metrics states 0 open findings, and the list of verdicts with findings is empty."""
    cluster.start_all()
    cluster.appliers["replica"].commit_rows({"s0-7": None}, cause="damage")
    cluster.wait_for_status("MISSING")
    for name in ["copy-0", *MONITORS, *(cluster.source_agents if has_quorum else ())]:
        cluster.kill_process(name)
    for name in MONITORS:
        if loses_disks:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_process(name)
    # Empty monitors wait for the copy agent, which cannot audit without a source agent.
    if has_quorum:
        cluster.start_process("copy-0")
        cluster.wait_until("a monitor is ready", lambda: cluster.send_request(MONITORS[0], "/readyz")[0] == 200)
    cluster.wait_until("a monitor has a quorum, or waits for one", lambda: cluster.query_api("findings?partial=true")
                       or "copy agents copy-0" in str(cluster.send_request(MONITORS[0], "/readyz")[1]))
    cluster.sleep_seconds(3)
    gauges = [line for line in cluster.query_api("/metrics") if line.startswith(("catchup_open_findings", "catchup_incorrect_records"))]
    code, reply = cluster.send_request(MONITORS[0], "status?has_findings=true")
    description = f"{gauges}; status?has_findings=true returned {code} with {len(reply.get('verdicts', []))} verdicts; {cluster.describe_verdicts()}"
    if any(float(line.split()[-1]) == 0 for line in gauges) or (code == 200 and not reply["verdicts"]):
        raise VerdictError(description)
    return description


NOTE = "ticket 1"


@register_case(control={"loses_disk": False}, backup_during_rebuild_with_quorum={"has_quorum": True})
def check_backup_during_rebuild(case, loses_disk=True, has_quorum=False):
    """tools-1: a scheduled backup during a rebuild does not replace the last complete backup with one without findings."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.config["agents"] = [cluster.build_agent("source-0", source=True), cluster.build_agent("agent", copies=[cluster.copy_entry])]
    cluster.write_config()
    finding_id = cluster.start_with_finding()
    cluster.add_note("m0", finding_id, NOTE)
    require_success(run_cluster_client(cluster, "backup", "--output", "findings.json"))
    cluster.stop_nodes(*cluster.processes, is_crash=True)
    if loses_disk:
        cluster.delete_data_directory("m0")
    # The copy agent lets the quorum form, but cannot audit without the source agent.
    cluster.start_nodes("m0", *["agent"] * has_quorum)
    wait_until("m0 is ready, or waits for the agent", lambda: cluster.is_ready("m0") or (
        not has_quorum and "copy agents agent" in str(cluster.call_api("m0", "/readyz")[1])))
    list_code = run_cluster_client(cluster, "findings", "list").returncode
    backup_code = run_cluster_client(cluster, "backup", "--output", "findings.json").returncode  # A refusal is legitimate.
    cluster.stop_nodes(*cluster.processes)
    cluster.delete_data_directory("m0")
    require_success(cluster.run_cli("restore", "--config", "catchup.yaml", "findings.json"))
    if has_quorum:  # The agent must not be able to return the note in place of the backup.
        cluster.delete_data_directory("agent")
    cluster.start_nodes("m0", "source-0", "agent")
    cluster.assert_notes({finding_id: [NOTE]}, f"after exit codes {list_code} of findings list and {backup_code} of backup, and a restore")


@register_case(control={"cluster_name": "operator"})
def check_restore_resets_first_seen(case, cluster_name="renamed"):
    """tools-8: a restore into a cluster of another name keeps the first_seen of an open finding."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.start_with_finding()
    [original] = cluster.get_verdict("m0")["findings"]
    require_success(run_cluster_client(cluster, "backup", "--output", "findings.json"))
    cluster.stop_nodes("m0", "agent")
    cluster.delete_data_directory("m0")
    cluster.config["cluster"] = cluster_name
    cluster.write_config()
    require_success(cluster.run_cli("restore", "--config", "catchup.yaml", "findings.json"))
    cluster.start_nodes("m0", "agent")
    cluster.wait_for_status("MISSING")
    sleep_seconds(5)
    first_seen_by_id = {finding["id"]: finding["first_seen"] for finding in cluster.get_verdict("m0")["findings"]}
    if list(first_seen_by_id.values()) != [original["first_seen"]]:
        raise VerdictError(f"expected first_seen={original['first_seen']} of {original['id']}, got {first_seen_by_id}")
    case.observations.append("first_seen is kept")
