"""A rolling upgrade of tables that the new release scans again."""
from cases.upgrade.latest_release import get_latest_launcher
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds
from harness.upgrades import TableUpgrade


@register_case(control={"key_type": "int"})
def check_rolling_upgrade_of_rescanned_table(case, key_type="numeric"):
    """operator-r10-4: the first upgraded source agent gets ready, although a copy lags and its peer has a history that it cannot use."""
    cluster = TableUpgrade(case, has_durable_slots=True)
    cluster.execute_everywhere(f"ALTER TABLE items ALTER id TYPE {key_type} USING id + 0.0")
    cluster.start_cluster(get_latest_launcher())
    cluster.start_lag()
    sleep_seconds(3)
    cluster.restart_nodes("m0", "s0")
    if cluster.violations:
        raise VerdictError("; ".join(cluster.violations.values()))
