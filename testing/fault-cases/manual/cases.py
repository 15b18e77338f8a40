#!/usr/bin/env python3
"""Runs the manual's procedures with open findings and notes. Run from the project's root: cases.py CASE... | all | controls | list.

Each case kills the leader and an agent in the middle of its procedure; its control is undisturbed.
"""
import hashlib
import os
import shutil
import ssl
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(HARNESS_DIRECTORY), str(HARNESS_DIRECTORY / "operator")]
from monitor_harness import CURRENT_LAUNCHER, Cluster, poll_until
from node_harness import main, register_case
from store_harness import VERDICT_TIMEOUT_SECONDS, VerdictError, allocate_port, sleep_seconds, wait_until

UNDISTURBED = {"kills_nodes": False}


class Procedure(Cluster):
    """Three monitors and two agents. The copy lacks row 7, and has wrong titles in rows 20 to 24."""

    def __init__(self, case, kills_nodes):
        super().__init__(case, ("m0", "m1", "m2"))
        self.kills_nodes, self.launchers, self.notes, self.record_count = kills_nodes, {}, set(), 6
        self.config["agents"] = [self.build_agent("source-0", source=True), self.build_agent("copy-0", copies=[self.copy_entry])]

    def start_nodes(self, *names, launcher=None):
        for name in names:
            self.launchers[name] = launcher or self.launchers.get(name, CURRENT_LAUNCHER)
            super().start_nodes(name, launcher=self.launchers[name])

    def start_with_notes(self, launcher=CURRENT_LAUNCHER):
        self.write_config()
        self.start_with_finding(launcher)
        self.case.copy.execute_sql("UPDATE items SET title = 'wrong' WHERE id BETWEEN 20 AND 24")
        wait_until("all damage is found", lambda: self.count_records("m0") == self.record_count)
        for finding_id in self.get_notes("m0"):
            self.add_note("m0", finding_id, f"note of {finding_id}")
            self.notes.add(f"note of {finding_id}")
        return self

    def count_records(self, name):
        code, body = self.call_api(name, "findings?view=copy")
        return sum(finding["record_count"] for finding in body["findings"]) if code == 200 else None

    def run_checked_cli(self, *arguments, **options):
        result = self.run_cli(*arguments, **options)
        if result.returncode:
            raise VerdictError(f"catchup {' '.join(arguments)} exited with {result.returncode}: {result.stdout[-300:]}")
        return result.stdout

    def get_url(self):
        return ",".join(monitor["http_address"] for monitor in self.config["monitors"])

    def disturb_cluster(self, delay_seconds=1):
        sleep_seconds(delay_seconds)
        if self.kills_nodes:
            monitors = [name for name in self.processes if name in self.monitor_entries]
            leader = self.call_api(monitors[0], "cluster")[1].get("leader")
            names = [leader if leader in monitors else monitors[0], *[name for name in self.processes if name.startswith("copy")][-1:]]
            self.stop_nodes(*names, is_crash=True)
            sleep_seconds(2)
            self.start_nodes(*names)

    def restart_nodes(self, launcher=None):
        """A rolling restart, monitors first."""
        for index, name in enumerate([*self.list_monitors(), *(agent["name"] for agent in self.config["agents"])]):
            self.stop_nodes(name)
            self.start_nodes(name, launcher=launcher)
            self.wait_for_result(f"{name} is ready", lambda: self.is_ready(name) if name in self.monitor_entries else sleep_seconds(4) is None)
            if index == 1:
                self.disturb_cluster()
                self.wait_for_result("the monitors are ready", lambda: self.is_ready(*self.list_monitors()))

    def wait_for_result(self, description, predicate):
        if not poll_until(predicate, VERDICT_TIMEOUT_SECONDS):
            name = self.list_monitors()[0]
            verdict = self.get_verdict(name)
            raise VerdictError(f"expected that {description}; {name} says {verdict['status']} "
                               f"({verdict.get('reason_detail') or verdict.get('error')}) with {self.count_records(name)} records")

    def wait_for_members(self):
        self.wait_for_result("the members are the configured ones", lambda: all(
            self.list_members(name) == sorted(self.list_monitors()) for name in self.list_monitors()))

    def assert_intact(self, label):
        """Requires that every monitor finds new damage, counts each record once, and has every note on an open finding."""
        self.wait_for_result(f"{label}, the view is audited", lambda: self.get_verdict(self.list_monitors()[0])["status"] == "MISSING")
        self.record_count += 1
        self.case.copy.execute_sql(f"DELETE FROM items WHERE id = {50 + 2 * self.record_count}")
        for name in self.list_monitors():
            self.wait_for_result(f"{label}, {name} counts {self.record_count} records", lambda: self.count_records(name) == self.record_count)
            if lost_notes := self.notes - {note for notes in self.get_notes(name).values() for note in notes}:
                raise VerdictError(f"{label}, {name} lacks {lost_notes}")
        closed = self.call_api(self.list_monitors()[0], "findings?state=closed")[1]["findings"]
        if repaired_ids := [finding["id"] for finding in closed if finding["resolution"] == "repaired"]:
            raise VerdictError(f"{label}, {repaired_ids} closed as repaired")
        self.case.observations.append(f"{label}: intact")

    def restore_backup(self, launcher=CURRENT_LAUNCHER):
        self.run_checked_cli("restore", "--config", "catchup.yaml", "--node", self.list_monitors()[0], "findings.json", launcher=launcher)
        self.start_nodes(*self.list_monitors(), launcher=launcher)
        self.disturb_cluster(3)


@register_case(control=UNDISTURBED)
def check_change_monitors(case, kills_nodes=True):
    """docs/monitors.md: adds a monitor, removes one, replaces a host, and changes a Raft address."""
    cluster = Procedure(case, kills_nodes).start_with_notes()
    for label, names in (("added", ("m0", "m1", "m2", "m3")), ("removed", ("m1", "m2", "m3")), ("new address", ("n1", "m2", "m3"))):
        old_names = cluster.list_monitors()
        cluster.set_monitors(*names)
        cluster.start_nodes(*(name for name in names if name not in old_names))
        cluster.disturb_cluster(2)
        cluster.wait_for_members()
        cluster.stop_nodes(*(name for name in old_names if name not in names))
        cluster.assert_intact(label)
    cluster.stop_nodes("m2", is_crash=True)
    cluster.delete_data_directory("m2")
    cluster.start_nodes("m2")
    cluster.disturb_cluster(2)
    cluster.assert_intact("new host")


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


@register_case(control=UNDISTURBED, upgrade_from_first_release={"variable": "PREVIOUS_RELEASE"},
               upgrade_from_first_release_control={"variable": "PREVIOUS_RELEASE", **UNDISTURBED})
def check_upgrade_and_return(case, kills_nodes=True, variable="PREVIOUS_RELEASE_DIRECTORY"):
    """docs/changes.md: a rolling upgrade from the release in `variable`, and the way back through its backup."""
    launcher = Path(os.environ[variable], "bin/catchup")
    cluster = Procedure(case, kills_nodes).start_with_notes(launcher)
    cluster.run_checked_cli("backup", "--url", cluster.get_url(), "--output", "findings.json", launcher=launcher)
    cluster.restart_nodes(CURRENT_LAUNCHER)
    cluster.assert_intact("upgraded")
    cluster.stop_nodes(*cluster.processes)
    for name in cluster.list_monitors():
        cluster.delete_data_directory(name)
    cluster.start_nodes("source-0", "copy-0", launcher=launcher)
    cluster.restore_backup(launcher)
    cluster.assert_intact("returned")


@register_case(control={"variable": "PREVIOUS_RELEASE_DIRECTORY"})
def check_upgrade_keeps_positions(case, variable="PREVIOUS_RELEASE"):
    """K38, K39: during a rolling upgrade no answer is healthy, and some finding always covers each earlier position."""
    cluster = Procedure(case, kills_nodes=False).start_with_notes(Path(os.environ[variable], "bin/catchup"))
    positions = {finding[end] for finding in cluster.get_verdict("m0")["findings"] for end in ("from_position", "to_position")}
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 99")
    verdicts = []
    for name in list(cluster.processes):
        cluster.stop_nodes(name)
        cluster.start_nodes(name, launcher=CURRENT_LAUNCHER)
        poll_until(lambda: verdicts.extend(map(cluster.get_verdict, cluster.list_monitors())), 30 if name == "copy-0" else 12)
    cluster.assert_intact("upgraded")
    for verdict in verdicts:
        if verdict["status"] is None or verdict["reason"] == "no_quorum":
            continue
        ranges = [(finding["from_position"], finding["to_position"]) for finding in verdict["findings"]]
        if verdict["status"] not in ("MISSING", "UNKNOWN") or not all(any(low <= position <= high for low, high in ranges) for position in positions):
            raise VerdictError(f"expected findings at {sorted(positions)}, got {verdict['status']} with {ranges}")
    case.observations.append(f"{sorted(positions)} became {ranges}")


@register_case(control=UNDISTURBED)
def check_migrate_columns(case, kills_nodes=True):
    """docs/changes.md: adds and drops a column of two tables."""
    cluster = Procedure(case, kills_nodes).start_with_notes()
    for statement, databases in (("ADD size int", (case.copy, case.source)), ("DROP size", (case.source, case.copy))):
        databases[0].execute_sql(f"ALTER TABLE items {statement}")
        cluster.disturb_cluster()
        databases[1].execute_sql(f"ALTER TABLE items {statement}")
        cluster.assert_intact(statement)


@register_case(control=UNDISTURBED)
def check_migrate_fields(case, kills_nodes=True):
    """docs/changes.md: adds and drops a declared field, and renames a source column."""
    cluster = Procedure(case, kills_nodes)
    fields = {"title": "string"}
    cluster.config["views"]["copy"]["projection"] = {"fields": fields}
    cluster.start_with_notes()
    for database in (case.copy, case.source):
        database.execute_sql("ALTER TABLE items ADD size int DEFAULT 5")
    for label, change_fields in (("added", lambda: fields.update(size="integer")), ("dropped", lambda: fields.pop("size")),
                                 ("renamed", lambda: fields.update(title={"type": "string", "from": "heading"}))):
        if label == "renamed":
            case.source.execute_sql("ALTER TABLE items RENAME title TO heading")
        change_fields()
        cluster.write_config()
        cluster.disturb_cluster()
        sleep_seconds(3)
        cluster.assert_intact(label)


@register_case(control=UNDISTURBED)
def check_reindex_and_move(case, kills_nodes=True):
    """docs/changes.md: adds and removes a view, pauses one, and moves a shard to another agent."""
    cluster = Procedure(case, kills_nodes).start_with_notes()
    cluster.config["views"]["next"] = {"watermark": "contiguous"}
    cluster.config["agents"].append(cluster.build_agent("copy-1", copies=[{**cluster.copy_entry, "view": "next"}]))
    cluster.write_config()
    cluster.start_nodes("copy-1")
    cluster.disturb_cluster(3)
    cluster.wait_for_result("the new view is audited", lambda: cluster.get_verdict("m0", "next")["status"] == "MISSING")
    del cluster.config["views"]["next"]
    cluster.config["agents"][1:] = [{**cluster.config["agents"][2], "copies": [cluster.copy_entry]}]
    cluster.write_config()
    cluster.disturb_cluster()
    cluster.stop_nodes("copy-0")
    cluster.assert_intact("moved")
    cluster.run_checked_cli("throttle", "pause", "--url", cluster.get_url(), "--view", "copy", "--for", "2h")
    cluster.disturb_cluster(3)
    cluster.wait_for_result("the monitors are ready", lambda: cluster.is_ready(*cluster.list_monitors()))
    cluster.run_checked_cli("throttle", "resume", "--url", cluster.get_url(), "--view", "copy")
    cluster.assert_intact("resumed")


@register_case(control=UNDISTURBED)
def check_change_credentials(case, kills_nodes=True):
    """docs/security.md: enables security, replaces a token, a monitor and the CA, which renews every certificate."""
    cluster = Procedure(case, kills_nodes).start_with_notes()
    directory = case.directory / "security"

    def set_token(token):
        cluster.config["security"] = {"certificate_directory": "security", "tokens": [
            {"name": token, "role": "operate", "sha256": hashlib.sha256(token.encode()).hexdigest()}]}
        cluster.headers = {"Authorization": f"Bearer {token}"}
        cluster.write_config()

    def issue_certificates():
        cluster.run_checked_cli("init", "certificates", "--config", "catchup.yaml")
        cluster.tls_context = ssl.create_default_context(cafile=directory / "ca.crt")

    set_token("first")
    issue_certificates()
    names = list(cluster.processes)
    cluster.stop_nodes(*names)
    cluster.start_nodes(*names)
    cluster.disturb_cluster(3)
    cluster.assert_intact("secured")
    set_token("second")
    cluster.set_monitors("m1", "m2", "m3")
    issue_certificates()
    cluster.start_nodes("m3")
    cluster.disturb_cluster(2)
    cluster.wait_for_members()
    cluster.stop_nodes("m0")
    cluster.assert_intact("token and monitor replaced")

    cluster.run_checked_cli("init", "--directory", "next", *(
        text for role in ("monitors", "source-agents", "copy-agents") for text in (f"--{role}", f"127.0.0.1:{[allocate_port(), allocate_port()][0]}")))
    new_authority = (case.directory / "next/security/ca.crt").read_text()
    (directory / "ca.crt").write_text((directory / "ca.crt").read_text() + new_authority)
    cluster.restart_nodes()
    shutil.copy(case.directory / "next/security/ca.key", directory)
    shutil.rmtree(directory / "nodes")
    issue_certificates()
    cluster.restart_nodes()
    (directory / "ca.crt").write_text(new_authority)
    cluster.restart_nodes()
    cluster.assert_intact("CA replaced")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
