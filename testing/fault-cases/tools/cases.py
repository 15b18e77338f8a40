#!/usr/bin/env python3
"""Reproduces the bugs tools-N. Run from the project's root: cases.py CASE... | all | controls | list."""
import contextlib
import copy
import hashlib
import json
import os
import ssl
import stat
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(HARNESS_DIRECTORY), str(HARNESS_DIRECTORY / "operator")]
from monitor_harness import CURRENT_LAUNCHER, Cluster, poll_until
from node_harness import DETECTION_SECONDS, main, register_case
from store_harness import VerdictError, allocate_port, build_insert, run_command, sleep_seconds, wait_until

ONE_MONITOR, THREE_MONITORS = ("m0",), ("m0", "m1", "m2")
NOTE = "ticket 1"


def run_client(cluster, *arguments):
    return cluster.run_cli(*arguments, "--url", ",".join(monitor["http_address"] for monitor in cluster.config["monitors"]))


def require_success(result):
    if result.returncode:
        raise RuntimeError(f"catchup {result.args[1]} exited with {result.returncode}: {result.stdout[-400:]}")


def start_intact(cluster):
    cluster.start_nodes(*cluster.list_monitors(), *(agent["name"] for agent in cluster.config["agents"]))
    cluster.wait_for_status("CAUGHT_UP")


def start_without_watermark(case):
    cluster = Cluster(case, ONE_MONITOR)
    case.copy.execute_sql("DROP SUBSCRIPTION items")  # The case is the applier, and applies every write in order.
    del cluster.copy_entry["options"]["watermark_source"]
    cluster.config["views"]["copy"] = {}
    cluster.write_config()
    start_intact(cluster)
    return cluster


def describe_verdict(cluster):
    verdict = cluster.get_verdict("m0")
    return " ".join(filter(None, (verdict["status"], verdict.get("reason"), verdict.get("reason_detail"))))


@contextlib.contextmanager
def run_periodically(function, interval_seconds):
    """Calls `function` on another thread every `interval_seconds`, until the block ends."""
    stop_event = threading.Event()

    def run_loop():
        while not stop_event.wait(interval_seconds):
            function()
    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@register_case(control={"loses_disk": False})
def check_backup_during_rebuild(case, loses_disk=True):
    """tools-1: a scheduled backup during a rebuild does not replace the last complete backup with one without findings."""
    cluster = Cluster(case, ONE_MONITOR)
    finding_id = cluster.start_with_finding()
    cluster.add_note("m0", finding_id, NOTE)
    require_success(run_client(cluster, "backup", "--output", "findings.json"))
    cluster.stop_nodes("m0", "agent", is_crash=True)
    if loses_disk:
        cluster.delete_data_directory("m0")
    cluster.start_nodes("m0")
    wait_until("m0 is ready", lambda: cluster.is_ready("m0"))
    list_code = run_client(cluster, "findings", "list").returncode
    backup_code = run_client(cluster, "backup", "--output", "findings.json").returncode  # A refusal is legitimate.
    cluster.stop_nodes("m0")
    cluster.delete_data_directory("m0")
    require_success(cluster.run_cli("restore", "--config", "catchup.yaml", "findings.json"))
    cluster.start_nodes("m0", "agent")
    cluster.assert_notes({finding_id: [NOTE]}, f"after exit codes {list_code} of findings list and {backup_code} of backup, and a restore")


@register_case(control={"pause_seconds": 20})
def check_long_pause_discards_history(case, pause_seconds=70):
    """tools-2: after a global pause of over 60 s, a lagging copy without a watermark is still LAGGING."""
    cluster = start_without_watermark(case)
    require_success(run_client(cluster, "throttle", "pause"))
    sleep_seconds(3)
    first_update, second_update = (f"UPDATE items SET title = '{title}' WHERE id = 7" for title in ("draft", "title 7"))
    case.source.execute_sql(first_update)
    case.source.execute_sql(second_update)
    sleep_seconds(pause_seconds)
    case.copy.execute_sql(first_update)
    require_success(run_client(cluster, "throttle", "resume"))
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "LAGGING", 40):
        raise VerdictError(f"expected LAGGING for a copy that is one write behind, got {describe_verdict(cluster)}")
    case.observations.append(describe_verdict(cluster))


@register_case(control={"is_paused": False})
def check_pause_ignores_wal_limit(case, is_paused=True):
    """tools-3: max_retained_wal_mib also limits a durable slot during a global pause."""
    cluster = Cluster(case, ONE_MONITOR)
    case.source.execute_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'; SELECT pg_reload_conf(); CREATE TABLE other (id int)")
    cluster.config["source"]["options"]["max_retained_wal_mib"] = 32
    cluster.write_config()
    start_intact(cluster)
    if is_paused:
        require_success(run_client(cluster, "throttle", "pause"))
    sleep_seconds(3)
    case.source.execute_sql("INSERT INTO other VALUES (1); SELECT pg_switch_wal();" * 6)

    def get_retained_mib():
        return float(case.source.execute_sql("SELECT coalesce(max(pg_current_wal_lsn() - confirmed_flush_lsn), 0) / 1048576 "
                                             "FROM pg_replication_slots WHERE slot_name <> 'items'"))
    if not poll_until(lambda: sleep_seconds(2) or get_retained_mib() <= 32, 150):
        raise VerdictError(f"with max_retained_wal_mib=32, the slot retains {get_retained_mib():.0f} MiB that are 150 s old")
    case.observations.append("the slot released the WAL")


@register_case(control={"is_slowed": False})
def check_slowdown_delays_finding(case, is_slowed=True):
    """tools-4: under `throttle slow --interval 8s`, a hot key whose every write is corrupted is MISSING within 60 s."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.config["views"]["copy"] = {}
    cluster.write_config()
    start_intact(cluster)
    if is_slowed:
        require_success(run_client(cluster, "throttle", "slow", "--interval", "8s"))
    case.copy.execute_sql("CREATE FUNCTION corrupt_title() RETURNS trigger LANGUAGE plpgsql AS "
                          "$$BEGIN NEW.title = 'wrong ' || NEW.title; RETURN NEW; END$$;"
                          "CREATE TRIGGER corrupt_title BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION corrupt_title();"
                          "ALTER TABLE items ENABLE ALWAYS TRIGGER corrupt_title")
    with run_periodically(lambda: case.source.execute_sql("UPDATE items SET title = random()::text WHERE id = 7"), 1):
        wait_until("the row is corrupt", lambda: case.copy.execute_sql("SELECT 1 FROM items WHERE title LIKE 'wrong%'"))
        start_time = time.monotonic()
        poll_until(lambda: cluster.get_verdict("m0")["status"] == "MISSING", 150)
        elapsed_seconds = time.monotonic() - start_time
    result = f"{describe_verdict(cluster)} after {elapsed_seconds:.0f} s"
    if elapsed_seconds > DETECTION_SECONDS:
        raise VerdictError(f"expected MISSING within {DETECTION_SECONDS} s, got {result}")
    case.observations.append(result)


@register_case(control={"new_password": "first-password"})
def check_source_password_rotation(case, new_password="second-password"):
    """tools-5: a lagging copy stays LAGGING, and its damage is named, after a new password for a PostgreSQL source."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.config["agents"].append(cluster.build_agent("standby", source=True))
    cluster.config["source"]["options"]["password"] = "first-password"
    cluster.write_config()
    start_intact(cluster)
    wait_until("every node is healthy", lambda: run_client(cluster, "nodes").returncode == 0)
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    with run_periodically(lambda: case.source.execute_sql("UPDATE items SET title = random()::text WHERE id <= 10;"
                                                          "SELECT pg_sleep(0.02);" * 20), 0):
        cluster.wait_for_status("LAGGING")
        cluster.config["source"]["options"]["password"] = new_password
        cluster.write_config()
        sleep_seconds(15)
    sleep_seconds(10)
    with case.defer_failure():
        if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "LAGGING", 10):
            raise VerdictError(f"expected LAGGING 35 s after the reload, got {describe_verdict(cluster)}")
    case.copy.execute_sql("UPDATE items SET title = 'wrong' WHERE id = 7")
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "MISSING", DETECTION_SECONDS + 10):
        raise VerdictError(f"expected MISSING 70 s after row 7 was corrupted, got {describe_verdict(cluster)}")
    case.observations.append("the corrupt row is MISSING")


@register_case(control={"file_exists": False})
def check_export_keeps_file_mode(case, file_exists=True):
    """tools-6: an export over an existing file is readable by its owner only, as a backup is."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.start_with_finding()
    output_path = case.directory / "keys.jsonl"
    if file_exists:
        output_path.touch()
        output_path.chmod(0o644)
    require_success(run_client(cluster, "findings", "export", "--output", output_path.name))
    if (mode := stat.S_IMODE(output_path.stat().st_mode)) != 0o600:
        raise VerdictError(f"expected mode 600 for the export, got {mode:o}")
    case.observations.append("the export has mode 600")


@register_case(control={"removes_view": False})
def check_pause_outlives_view(case, removes_view=True):
    """tools-7: the pause of a removed view ends with the view, or `throttle resume --view` removes it."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.config["views"]["old"] = {}
    cluster.write_config()
    start_intact(cluster)
    require_success(run_client(cluster, "throttle", "pause", "--view", "old"))
    if removes_view:
        del cluster.config["views"]["old"]
        cluster.write_config()
        wait_until("the view is removed", lambda: cluster.call_api("m0", "status/old/0")[0] == 404)
    result = run_client(cluster, "throttle", "resume", "--view", "old")
    if throttles := cluster.call_api("m0", "throttles")[1]["throttles"]:
        raise VerdictError(f"throttle resume exited with {result.returncode} ({result.stdout.strip()}), and left {throttles}")
    case.observations.append("no throttle remains")


@register_case(control={"cluster_name": "operator"})
def check_restore_resets_first_seen(case, cluster_name="renamed"):
    """tools-8: a restore into a cluster of another name keeps the first_seen of an open finding."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.start_with_finding()
    [original] = cluster.get_verdict("m0")["findings"]
    require_success(run_client(cluster, "backup", "--output", "findings.json"))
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


@register_case(control={"curve": "P-384"})
def check_certificate_with_p521_key(case, curve="P-521"):
    """tools-9: an agent whose certificate has a P-521 key is reachable, or refuses to start. Needs openssl."""
    cluster = Cluster(case, ONE_MONITOR)
    cluster.config["security"] = {"certificate_directory": "security", "tokens": [
        {"name": "reader", "role": "read", "sha256": hashlib.sha256(b"test-token").hexdigest()}]}
    cluster.write_config()
    require_success(cluster.run_cli("init", "certificates", "--config", "catchup.yaml"))
    directory = case.directory / "security"
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:{curve}", "-nodes", "-days", "100",
                "-keyout", directory / "nodes/agent.key", "-out", directory / "nodes/agent.crt", "-subj", "/CN=agent/OU=agent",
                "-CA", directory / "ca.crt", "-CAkey", directory / "ca.key", "-addext", "basicConstraints=CA:FALSE",
                "-addext", "extendedKeyUsage=serverAuth,clientAuth")
    cluster.tls_context = ssl.create_default_context(cafile=directory / "ca.crt")
    cluster.headers = {"Authorization": "Bearer test-token"}
    cluster.start_nodes("m0", "agent")
    wait_until("the agent starts or exits", lambda: cluster.has_exited("agent") or "Started agent" in cluster.read_log("agent"))
    if cluster.has_exited("agent") and "certificate" in cluster.read_log("agent"):
        return case.observations.append("the agent refuses the certificate")
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "CAUGHT_UP", DETECTION_SECONDS):
        raise VerdictError(f"the agent started with a {curve} key, but the status is {describe_verdict(cluster)}")
    case.observations.append("CAUGHT_UP")


@register_case(control={"is_file_outdated": False})
def check_rejection_without_quorum(case, is_file_outdated=True):
    """tools-10: commands try the next monitor if the first has no quorum and has missed the addition of a view."""
    cluster = Cluster(case, THREE_MONITORS)
    start_intact(cluster)
    cluster.stop_nodes("m0")
    old_config = copy.deepcopy(cluster.config)
    cluster.config["views"]["new"] = {}
    cluster.config["agents"][0]["copies"].append({**cluster.copy_entry, "view": "new"})
    cluster.write_config()
    isolated_config = old_config if is_file_outdated else copy.deepcopy(cluster.config)
    for monitor in isolated_config["monitors"]:  # Unused ports stand for a network partition.
        monitor["raft_address"] = f"127.0.0.1:{allocate_port()}"
    (case.directory / "isolated.yaml").write_text(json.dumps(isolated_config))
    cluster.delete_data_directory("m0")  # The log holds the real addresses.
    cluster.start_nodes("m0", file_name="isolated.yaml")
    wait_until("m0 has no quorum", lambda: cluster.get_verdict("m0").get("reason") == "no_quorum")
    wait_until("the new view is CAUGHT_UP", lambda: cluster.get_verdict("m1", "new")["status"] == "CAUGHT_UP")
    for command in ("status", "wait --shard 0 --position 1", "explain --key 7", "throttle pause"):
        with case.defer_failure():
            result = run_client(cluster, *command.split(), "--view", "new")
            if result.returncode:
                raise VerdictError(f"{command} exited with {result.returncode}: {result.stdout[-120:]}")
            case.observations.append(f"{command} exited with 0")


@register_case(control={"restarts_agent": False})
def check_restart_during_paused_rebuild(case, restarts_agent=True):
    """tools-11: a copy that is rebuilt in place during a pause gets no finding if its agent restarts meanwhile."""
    cluster = Cluster(case, ONE_MONITOR)
    start_intact(cluster)
    require_success(run_client(cluster, "throttle", "pause", "--view", "copy", "--for", "2h"))
    sleep_seconds(3)
    case.copy.execute_sql("DELETE FROM items WHERE id > 50")
    cluster.stop_nodes("m0")
    if restarts_agent:
        cluster.stop_nodes("agent")
        cluster.start_nodes("agent")
    sleep_seconds(15)
    cluster.start_nodes("m0")
    wait_until("m0 is ready", lambda: cluster.is_ready("m0"))
    if poll_until(lambda: cluster.get_verdict("m0").get("findings"), 15):
        raise VerdictError(f"during the pause, got {describe_verdict(cluster)} with {cluster.get_verdict('m0')['findings']}")
    case.copy.execute_sql(build_insert(51, 100))
    require_success(run_client(cluster, "throttle", "resume"))
    cluster.wait_for_status("CAUGHT_UP")
    if findings := cluster.call_api("m0", "findings?state=all")[1]["findings"]:
        raise VerdictError(f"after the rebuild, got {findings}")
    case.observations.append("no finding opened")


@register_case(control={"pause_seconds": 20})
def check_long_pause_hides_loss(case, pause_seconds=70):
    """tools-12: a verified row that is updated and then lost during a long pause is MISSING in a copy without a watermark."""
    cluster = start_without_watermark(case)
    require_success(run_client(cluster, "throttle", "pause"))
    sleep_seconds(3)
    case.execute_on_both("UPDATE items SET title = 'updated' WHERE id = 7")
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    sleep_seconds(pause_seconds)
    require_success(run_client(cluster, "throttle", "resume"))
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "MISSING", DETECTION_SECONDS + 20):
        raise VerdictError(f"expected MISSING 80 s after the resume, got {describe_verdict(cluster)}")
    case.observations.append("the lost row is MISSING")


@register_case(control={"initial_mode": 0o644})
def check_reload_after_chmod(case, initial_mode=0o000):
    """tools-13: a new file that was unreadable at first is loaded once its mode is corrected. As root, needs setpriv."""
    cluster = Cluster(case, ONE_MONITOR)
    case.directory.parent.chmod(0o755)  # As root, the harness gives both directories to PostgreSQL's user.
    os.chown(case.directory, os.geteuid(), -1)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    case.start_process("m0", *prefix, CURRENT_LAUNCHER, "monitor", "--config", "catchup.yaml", env=case.build_environment())
    wait_until("m0 is ready", lambda: cluster.is_ready("m0"))
    cluster.config["views"]["new"] = {}
    cluster.write_config("next.yaml")
    (case.directory / "next.yaml").chmod(initial_mode)
    (case.directory / "next.yaml").replace(cluster.config_path)
    sleep_seconds(3)
    cluster.config_path.chmod(0o644)
    if not poll_until(lambda: "new" in cluster.call_api("m0", "cluster")[1].get("views", ()), 30):
        raise VerdictError(f"the file is not loaded 30 s after chmod: {cluster.read_log('m0').splitlines()[-1]}")
    case.observations.append("the file is loaded")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
