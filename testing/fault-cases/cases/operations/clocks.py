"""Nodes whose wall clocks differ or step."""
from harness.clocks import set_clock_offset, start_with_clock_offset
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.procedures import AuditedCluster
from harness.stores import VerdictError, sleep_seconds, wait_until

THREE_MONITORS = ("m0", "m1", "m2")


def list_closed_findings(cluster):
    return [(finding["id"], finding["resolution"]) for finding in cluster.call_api("m0", "findings?state=closed")[1]["findings"]]


@register_case(control={"step_seconds": 0})
def check_clock_step_excuses_loss(case, step_seconds=7200):
    """A view has a ttl, and its source agent's clock is ahead for 10 s. Lost rows that expire in an hour must be MISSING afterwards."""
    cluster = AuditedCluster(case, source_names=("s0",))
    case.execute_on_both("ALTER TABLE items ADD expires_at timestamptz")
    case.source.execute_sql("UPDATE items SET expires_at = now() + interval '1 hour'")
    case.wait_for_equal_rows()
    cluster.config["views"]["copy"]["projection"] = {"fields": {"title": "string", "expires_at": "timestamp"}, "ttl": {"field": "expires_at", "duration": "0s"}}
    cluster.write_config()
    cluster.start_nodes("m0", "c0")
    start_with_clock_offset(cluster, "s0")
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    cluster.add_notes([7])
    set_clock_offset(case, "s0", step_seconds)
    sleep_seconds(4)
    case.copy.execute_sql("DELETE FROM items WHERE id = 50")
    sleep_seconds(6)
    case.observations.append(f"during the step: {cluster.get_verdict('m0')['status']}, closed {list_closed_findings(cluster)}")
    set_clock_offset(case, "s0", 0)
    sleep_seconds(3)
    if not poll_until(lambda: sum(finding["record_count"] for finding in cluster.get_verdict("m0")["findings"]) == 2, 70):
        raise VerdictError(f"70 s after the clock was corrected, expected 2 lost rows, got {cluster.get_verdict('m0')['status']} "
                           f"with the findings {cluster.get_verdict('m0')['findings']}")


@register_case(control={"offset_seconds": 0})
def check_monitor_clock_ends_pause(case, offset_seconds=-600):
    """The leader's clock is 10 minutes behind. A pause of 5 minutes must still stop the reads of the copy."""
    def count_transactions():
        return int(case.copy.execute_sql("SELECT xact_commit + xact_rollback FROM pg_stat_database WHERE datname = 'postgres'"))
    cluster = AuditedCluster(case, THREE_MONITORS, ("s0",))
    cluster.start_nodes("s0", "c0")
    for name in THREE_MONITORS:
        start_with_clock_offset(cluster, name)
    cluster.wait_for_status("CAUGHT_UP")
    leader = cluster.call_api("m0", "cluster")[1]["leader"]
    set_clock_offset(case, leader, offset_seconds)
    sleep_seconds(3)
    cluster.run_client("throttle", "pause", "--for", "5m").check_returncode()
    sleep_seconds(15)
    first_count = count_transactions()
    sleep_seconds(30)
    count, reasons = count_transactions() - first_count, [cluster.get_verdict(name)["reason"] for name in THREE_MONITORS]
    case.observations.append(f"{count} transactions in 30 s; reasons {reasons}; leader {leader}, then {cluster.call_api('m0', 'cluster')[1]['leader']}")
    if count > 20:
        raise VerdictError(f"expected no reads during the pause, got {count} transactions on the copy")


@register_case(control={"offset_seconds": 0})
def check_leader_clock_invents_outage(case, offset_seconds=600):
    """The leader's clock steps 10 minutes ahead, and back. The history must not state that the monitors were down."""
    cluster = AuditedCluster(case, source_names=("s0",))
    start_with_clock_offset(cluster, "m0")
    cluster.start_nodes("s0", "c0")
    cluster.wait_for_status("CAUGHT_UP")
    sleep_seconds(10)
    set_clock_offset(case, "m0", offset_seconds)
    sleep_seconds(12)
    set_clock_offset(case, "m0", 0)
    sleep_seconds(12)
    wait_until("the history is listed", lambda: cluster.call_api("m0", "incidents?since=1h")[0] == 200)
    incidents = [(incident["reason"], incident["onset"], incident["ended_at"], incident["reason_detail"])
                 for incident in cluster.call_api("m0", "incidents?since=1h")[1]["incidents"] if incident["reason"] == "no_quorum"]
    if incidents:
        raise VerdictError(f"expected no incident of no_quorum, got {incidents}")


@register_case(control={"offset_seconds": 0})
def check_agent_clock_hides_lag(case, offset_seconds=-60):
    """The source agent's clock is constantly 60 s behind. It returns 30 s after a commit that the stopped copy lacks."""
    cluster = AuditedCluster(case, source_names=("s0",))
    case.source.execute_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '10GB'; SELECT pg_reload_conf()")
    cluster.start_nodes("m0", "c0")
    start_with_clock_offset(cluster, "s0", offset_seconds)
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    cluster.stop_nodes("s0")
    sleep_seconds(2)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id = 7")
    sleep_seconds(30)
    start_with_clock_offset(cluster, "s0", offset_seconds)
    verdicts = []
    poll_until(lambda: verdicts.append(cluster.get_verdict("m0")), 25)
    case.observations.append(f"at the end: {verdicts[-1]['status']} {verdicts[-1]['reason']}, lag_seconds={verdicts[-1]['lag_seconds']}")
    if lags := [verdict["lag_seconds"] for verdict in verdicts if verdict["status"] == "CAUGHT_UP"]:
        raise VerdictError(f"the lag exceeds 30 s, but {len(lags)} verdicts were CAUGHT_UP, with lag_seconds from {lags[0]} to {lags[-1]}")
    if (verdicts[-1]["lag_seconds"] or 0) < 45:
        raise VerdictError(f"expected a lag of about 55 s, got lag_seconds={verdicts[-1]['lag_seconds']}")
