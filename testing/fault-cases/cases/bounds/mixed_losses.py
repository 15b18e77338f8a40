"""Findings of different causes in a table whose damage exceeds the limit of tracked keys."""
from cases.bounds.large_losses import count_records, delete_rows, export_keys, restart_copy_agent, start_loaded_cluster
from harness.monitors import poll_until
from harness.nodes import DETECTION_SECONDS, register_case
from harness.stores import VerdictError, sleep_seconds, wait_until


@register_case(control={"loses_disk": False})
def check_finding_beside_large_loss(case, loses_disk=True):
    """limits-r10-5: a finding of 10,000 corrupt rows keeps them through a loss of 380,000 others, a restart and that loss's repair."""
    def list_findings():
        return [(finding["id"], finding["record_count"]) for verdict in cluster.list_verdicts() for finding in verdict["findings"]]

    cluster = start_loaded_cluster(case, ["items"], 410_000)
    case.copy.execute_sql("UPDATE items SET n = 1 WHERE id > 400000")
    wait_until("the corrupt rows have a finding", lambda: count_records(cluster) == 10_000)
    expected_findings = list_findings()
    cluster.add_note("m0", expected_findings[0][0], "corrupt rows")
    delete_rows(cluster, 380_000)
    sleep_seconds(7)
    restart_copy_agent(cluster, loses_disk)
    sleep_seconds(25)
    case.observations.append(f"before the repair {cluster.describe_verdicts()}")
    case.copy.execute_sql("INSERT INTO items SELECT i, 0 FROM generate_series(1, 380000) i")
    if not poll_until(lambda: list_findings() == expected_findings, DETECTION_SECONDS):
        raise VerdictError(f"expected the findings {expected_findings}, got {cluster.describe_verdicts()} with the notes {cluster.get_notes('m0')}")


@register_case(control={"is_moved": False})
def check_large_finding_after_move(case, is_moved=True):
    """limits-r10-6: a copy without a watermark loses 30,000 rows, and moves. After all but ten are repaired, the export lists those."""
    cluster = start_loaded_cluster(case, ["items"], 40_000, has_watermark=False)
    delete_rows(cluster, 30_000)
    sleep_seconds(5)
    if is_moved:
        cluster.config["agents"][-1] = cluster.build_agent("c1", copies=cluster.config["agents"][-1]["copies"])
        cluster.write_config()
    cluster.stop_nodes("c0")
    cluster.start_nodes("c1" if is_moved else "c0")
    sleep_seconds(20)
    case.copy.execute_sql("INSERT INTO items SELECT i, 0 FROM generate_series(11, 30000) i")
    if not poll_until(lambda: count_records(cluster) == 10 and export_keys(cluster) == set(range(1, 11)), DETECTION_SECONDS):
        raise VerdictError(f"expected a finding of keys 1 to 10, got {cluster.describe_verdicts()}; the export has {len(export_keys(cluster))} keys")


@register_case(control={"table_count": 15})
def check_repair_of_many_tables(case, table_count=30):
    """limits-r10-7: `table_count` tables have 9,900 corrupt rows each, and no other client writes the copy. `repair` suspects none."""
    names = [f"items_{number}" for number in range(table_count)]
    cluster = start_loaded_cluster(case, names, 10_000)
    case.copy.execute_sql("".join(f"UPDATE {name} SET n = 1 WHERE id > 100;" for name in names))
    wait_until("all tables are MISSING", lambda: cluster.list_statuses() == {"MISSING"})
    sleep_seconds(20)
    record_count = count_records(cluster)
    sleep_seconds(10)
    case.observations.append(f"the findings count {record_count} records, and {count_records(cluster)} after 10 s")
    result = cluster.run_cli(*cluster.build_repair_arguments("--rate", 50_000, "--timeout", "10s"))
    if refusals := [line.strip() for line in result.stdout.splitlines() if "have grown" in line]:
        raise VerdictError(f"expected no refusal for another writer, got {len(refusals)}, such as: {refusals[0]}")
