"""Findings and notes when two procedures or faults coincide."""
import time

from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds, wait_until
from steps.named_replicas import PARTITIONED_SCHEMA, build_rows, create_replicas


def start_with_damaged_partition(case, schema=PARTITIONED_SCHEMA):
    cluster = create_replicas(case, schema, build_rows("events"))
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM events WHERE id = 3")
    cluster.add_first_note()
    return cluster


def detach_damaged_partition(case):
    for server in (case.source, case.copy):
        server.execute_sql("ALTER TABLE events DETACH PARTITION events_1")


def add_spare_agent(cluster):
    """`c1` is a copy agent without a copy of the view `subscriber`. Each of the two also has a view that never moves."""
    [copy] = cluster.config["agents"][-1]["copies"]
    cluster.config["views"].update({name: cluster.config["views"]["subscriber"] for name in ("first", "second")})
    cluster.config["agents"][-1]["copies"].append({**copy, "view": "first"})
    cluster.config["agents"].append(cluster.build_agent("c1", copies=[{**copy, "view": "second"}]))
    cluster.write_config()


@register_case(control={"change": None}, note_after_new_agent_disk={"change": "disk"})
def check_note_after_move_of_unreadable_copy(case, change="move"):
    """operator-r10-1: a copy moves to another agent while its store is down, its finding gets a note, and the monitor loses its disk."""
    def list_notes(state="open"):
        return [[note["text"] for note in finding["notes"]] for finding in cluster.list_findings(state) if finding["view"] == "subscriber"]

    cluster = create_replicas(case, PARTITIONED_SCHEMA, build_rows("events"))
    add_spare_agent(cluster)
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM events WHERE id = 3")
    wait_until("a finding is open", list_notes)
    [finding_id] = [finding["id"] for finding in cluster.list_findings() if finding["view"] == "subscriber"]
    sleep_seconds(3)
    case.copy.stop_server()
    if change == "move":
        cluster.config["agents"][-1]["copies"].append(cluster.config["agents"][-2]["copies"].pop(0))
        cluster.write_config()
    elif change == "disk":
        cluster.stop_nodes("c0")
        cluster.delete_data_directory("c0")
        cluster.start_nodes("c0")
    sleep_seconds(8)
    cluster.add_note("m0", finding_id, "ticket")
    sleep_seconds(8)
    cluster.stop_nodes("m0", is_crash=True)
    cluster.delete_data_directory("m0")
    case.copy.start_server()
    cluster.start_nodes("m0")
    wait_until("the view is MISSING", lambda: cluster.list_view_statuses("subscriber") == {"MISSING"})
    if not poll_until(lambda: list_notes() == [["ticket"]], 10):
        raise VerdictError(f"expected an open finding with the note of {finding_id}, got {cluster.describe_findings()}")


@register_case(control={"row_count": 1_000})
def check_partition_of_large_table(case, row_count=250_000):
    """operator-r10-2: the finding of a detached partition inherits the note, although its former table takes over a minute to read."""
    cluster = start_with_damaged_partition(case, PARTITIONED_SCHEMA.replace("(100)", "(MAXVALUE)"))
    case.source.execute_sql(f"INSERT INTO events SELECT i, repeat(md5(i::text), 32) FROM generate_series(21, {row_count}) i")
    wait_until("the rows are replicated", lambda: case.copy.execute_sql("SELECT max(id) FROM events") == str(row_count))
    sleep_seconds(5)
    detach_damaged_partition(case)
    start_time = time.monotonic()
    wait_until("the former finding is archived", lambda: cluster.list_findings("closed"), 300)
    case.observations.append(f"archived after {time.monotonic() - start_time:.0f} s")
    sleep_seconds(8)
    cluster.assert_note_is_open()


@register_case(control={"is_restored": False})
def check_restore_after_detached_partition(case, is_restored=True):
    """operator-r10-3: a backup from before a damaged partition was detached does not make its finding `repaired`."""
    cluster = start_with_damaged_partition(case)
    cluster.run_client("backup", "--output", "findings.json").check_returncode()
    detach_damaged_partition(case)
    wait_until("the former finding is archived", lambda: cluster.list_findings("closed"))
    sleep_seconds(8)
    if is_restored:
        cluster.restore_backup("findings.json")
    wait_until("the former finding is closed", lambda: cluster.get_notes("m0") and cluster.list_findings("closed"))
    cluster.assert_note_is_open()
    if any(finding["resolution"] == "repaired" for finding in cluster.list_findings()):
        raise VerdictError(f"the subscriber still lacks row 3, but the findings are {cluster.describe_findings()}")


@register_case(control={"is_restored": False})
def check_restore_during_partial_detach(case, is_restored=True):
    """operator-r10-6: a note that only the copy agent has follows a key whose partition was detached while the monitor was down."""
    cluster = create_replicas(case, PARTITIONED_SCHEMA, build_rows("events"))
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM events WHERE id IN (10, 11)")
    wait_until("one finding has both keys", lambda: [finding["record_count"] for finding in cluster.list_findings()] == [2])
    cluster.run_client("backup", "--output", "findings.json").check_returncode()
    cluster.add_first_note()
    sleep_seconds(3)
    cluster.stop_nodes("m0")
    detach_damaged_partition(case)
    sleep_seconds(12)
    if is_restored:
        cluster.delete_data_directory("m0")
        cluster.run_cli("restore", "--config", "catchup.yaml", "findings.json").check_returncode()
    cluster.start_nodes("m0")
    wait_until("each table has a finding", lambda: len(cluster.get_notes("m0") or ()) == 2)
    if not poll_until(lambda: list((cluster.get_notes("m0") or {}).values()) == [["ticket"]] * 2, 10):
        raise VerdictError(f"expected the note on both open findings, got {cluster.describe_findings()}")
