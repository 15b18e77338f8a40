#!/usr/bin/env python3
"""Upgrades from 73584b5f, restores backups and reloads files. Run from the project's root: cases.py CASE... | all | controls | list."""
import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[1:1] = [str(HARNESS_DIRECTORY / name) for name in ("", "operator", "procedures")]
from migration_harness import TableUpgrade, TopicUpgrade, UpgradeCluster
from monitor_harness import CURRENT_LAUNCHER, poll_until
from node_harness import CASES, main, register_case
from procedure_harness import PREVIOUS_LAUNCHER, run_periodically
from renames import cases as renames
from store_harness import VerdictError, build_insert, run_command, sleep_seconds, wait_until

CASES.clear()  # Importing renames has registered its cases.
SIZE_EXPRESSION = {"type": "integer", "expression": "doc.size"}


def assert_repaired(cluster):
    cluster.repair_copies()
    for view in ("late", "copy"):
        cluster.assert_status(view, "CAUGHT_UP")


def run_procedure(cluster, procedure):
    """Runs `procedure` under writes, and requires the findings, their notes and the lag to outlast it."""
    with cluster.case.defer_failure(), run_periodically(cluster.write_row, 0.3), cluster.check_procedure(False, 12):
        procedure()
    cluster.case.observations.append(f"late: {cluster.late_states}")
    with cluster.case.defer_failure():
        cluster.assert_status("late", "LAGGING", 15)


def restore_backup(cluster, launcher):
    cluster.stop_nodes("m0")
    cluster.delete_data_directory("m0")
    if (result := cluster.run_cli("restore", "--config", "catchup.yaml", "findings.json", launcher=launcher)).returncode:
        raise VerdictError(result.stdout)
    cluster.start_nodes("m0", launcher=launcher)
    wait_until("m0 is ready", lambda: cluster.is_ready("m0"))


def write_with_stall(path, text, stall_seconds):
    """Rewrites `path` in place, and stalls before the last line."""
    *lines, last_line = text.splitlines(keepends=True)
    with path.open("w") as file:
        print(*lines, sep="", end="", file=file, flush=True)
        sleep_seconds(stall_seconds)
        file.write(last_line)


def start_damaged_cluster(cluster, launcher=PREVIOUS_LAUNCHER):
    cluster.start_cluster(launcher)
    cluster.create_findings()
    cluster.start_lag()
    if isinstance(cluster, TopicUpgrade):
        cluster.case.call_kafka("delete-records", 90)
    return cluster


@register_case(table_round_trip_control={"cluster_class": TableUpgrade})
def check_topic_round_trip_control(case, cluster_class=TopicUpgrade):
    """Findings, notes and a lag outlast an upgrade and a downgrade."""
    def change_releases():
        cluster.run_client("backup", "--output", "findings.json", launcher=PREVIOUS_LAUNCHER)
        cluster.restart_nodes()
        restore_backup(cluster, PREVIOUS_LAUNCHER)
        cluster.restart_nodes("s0", "s1", "c0", launcher=PREVIOUS_LAUNCHER)
    cluster = start_damaged_cluster(cluster_class(case))
    run_procedure(cluster, change_releases)
    assert_repaired(cluster)


@register_case(control={"upgrades": False})
def check_upgraded_range(case, upgrades=True):
    """migrations-1: a finding keeps its keys through a new projection, and closes once they are written again."""
    cluster = TopicUpgrade(case, SIZE_EXPRESSION if upgrades else "integer")
    start_damaged_cluster(cluster, PREVIOUS_LAUNCHER if upgrades else CURRENT_LAUNCHER)
    cluster.config["views"]["copy"]["projection"]["fields"]["size"] = SIZE_EXPRESSION
    cluster.write_config()
    sleep_seconds(10)
    cluster.restart_nodes()
    with case.defer_failure():
        if not poll_until(lambda: set(cluster.export_keys() or ()) == cluster.damaged_keys, 20):
            raise VerdictError(cluster.export_output[-140:])
    cluster.replicate_rows(1, 30, "items")
    if not poll_until(lambda: cluster.get_notes("m0") == {}, 60):
        raise VerdictError(f"60 s after their keys were written again, {cluster.get_notes('m0')} are open")


@register_case(control={"is_previous": False})
def check_earlier_rename(case, is_previous=True):
    """migrations-2: a field for a column that was renamed before the upgrade makes no intact row corrupt."""
    renames.start_pipeline(case)
    renames.audit_fields(case, {"id": {"type": "integer"}}, is_previous)
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items RENAME title TO heading")
    renames.write_rows(case, build_insert(101, 101))
    case.assert_caught_up()
    case.stop_nodes("run")
    case.start_nodes("run")
    case.assert_baseline()
    renames.audit_fields(case, {"heading": {}})
    case.assert_status_absent("MISSING", 25)


@register_case(control={"name": "password"}, reloaded_scrub_period={"name": "scrub_period", "value": "6m"})
def check_reloaded_user(case, name="user", value="second"):
    """migrations-3: a reload of the source's option `name` keeps the history of a lagging copy."""
    def reload_option():
        cluster.config["source"]["options"][name] = value
        cluster.write_config()
        sleep_seconds(10)
    cluster = start_damaged_cluster(TableUpgrade(case), CURRENT_LAUNCHER)
    case.source.execute_sql("CREATE ROLE second LOGIN SUPERUSER")
    run_procedure(cluster, reload_option)


@register_case(control={"stall_seconds": 0}, partial_prefix_control={"max_lag": "5s"})
def check_partial_source(case, stall_seconds=4, max_lag="6s"):
    """migrations-4: a writer that stalls before the source's last option costs no state of a trimmed topic."""
    def format_config():
        sections = "".join(f"{key}: {json.dumps(value)}\n" for key, value in cluster.config.items() if key != "source")
        return sections + "source:\n  connector: kafka\n  options:\n" + "".join(f"    {key}: {json.dumps(value)}\n" for key, value in options.items())
    cluster = TopicUpgrade(case)
    options, view = cluster.config["source"]["options"], cluster.config["views"]["copy"]
    options["format"], view["max_lag"] = "json", "5s"
    cluster.config_path.write_text(format_config())
    start_damaged_cluster(cluster, CURRENT_LAUNCHER)
    view["max_lag"] = max_lag
    write_with_stall(cluster.config_path, format_config(), stall_seconds)
    sleep_seconds(15)
    cluster.assert_status("late", "LAGGING", 45)


@register_case(control={"max_lag": "5s"})
def check_partial_copy(case, max_lag="6s"):
    """migrations-4: a writer that stalls before a copy's `filter` closes no finding of a soft-deleted row."""
    def format_config():
        sections = "".join(f"{key}: {json.dumps(value)}\n" for key, value in cluster.config.items() if key != "agents")
        source_agent, copy_agent = cluster.config["agents"]
        return (f"{sections}agents:\n- {json.dumps(source_agent)}\n- name: c0\n  address: {copy_agent['address']}\n  copies:\n"
                "  - view: copy\n    connector: postgresql\n    options:\n"
                + "".join(f"      {key}: {json.dumps(value)}\n" for key, value in options.items()))
    cluster = UpgradeCluster(case, source_names=("s0",))
    case.copy.execute_sql("ALTER TABLE items ADD deleted boolean DEFAULT false")
    options, view = cluster.copy_entry["options"], cluster.config["views"]["copy"]
    options["filter"], view["max_lag"] = "!doc.deleted", "5s"
    cluster.config_path.write_text(format_config())
    cluster.start_cluster(CURRENT_LAUNCHER)
    case.copy.execute_sql("UPDATE items SET deleted = true WHERE id = 7")
    cluster.add_notes([7])
    view["max_lag"] = max_lag
    with cluster.check_procedure(settle_seconds=15):
        write_with_stall(cluster.config_path, format_config(), 6)


@register_case(control={"launcher": PREVIOUS_LAUNCHER}, unchanged_projection_control={"size_field": "integer"})
def check_loss_after_upgrade(case, launcher=CURRENT_LAUNCHER, size_field=SIZE_EXPRESSION):
    """migrations-5: under scope: retained, the keys that the upgrade cannot hash again are undecidable."""
    cluster = TopicUpgrade(case, size_field, "retained")
    cluster.start_cluster()
    case.call_kafka("delete-records", 90)
    cluster.restart_nodes(launcher=launcher)
    case.copy.execute_sql("DELETE FROM items WHERE id <= 50")
    sleep_seconds(60)
    if cluster.get_verdict("m0")["status"] not in ("MISSING", "UNKNOWN"):
        raise VerdictError(f"60 s after the loss of 50 rows, the view has {cluster.describe_view('copy')}")
    case.observations.append(cluster.describe_view("copy"))


@register_case(control={"upgraded_names": ("m0", "m1", "m2")})
def check_mixed_backup(case, upgraded_names=("m0",)):
    """migrations-6: a backup succeeds whichever monitor answers."""
    cluster = UpgradeCluster(case, ("m0", "m1", "m2"), ("s0",))
    cluster.start_cluster()
    cluster.create_findings()
    cluster.restart_nodes(*upgraded_names)
    for name in ("m0", "m1"):
        if (result := cluster.run_cli("backup", "--output", "findings.json", "--url", cluster.monitor_entries[name]["http_address"])).returncode:
            raise VerdictError(f"{name} has {cluster.get_notes(name)}, but backup says: {result.stdout}")


@register_case(control={"variable": "PREVIOUS_RELEASE"})
def check_release_version(case, variable="PREVIOUS_RELEASE_DIRECTORY"):
    """migrations-7: the release in `variable` states another version than this one."""
    versions = {run_command(launcher, "--version") for launcher in (Path(os.environ[variable], "bin/catchup"), CURRENT_LAUNCHER)}
    if len(versions) == 1:
        raise VerdictError(f"both releases state {versions}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
