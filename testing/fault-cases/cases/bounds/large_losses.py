"""Losses beyond the limits of tracked and of listed keys."""
import json

from harness.monitors import poll_until
from harness.nodes import DETECTION_SECONDS, count_incorrect_records, register_case
from harness.operations import OperatedCluster
from harness.postgresql import Server
from harness.stores import VerdictError, send_request, sleep_seconds
from steps.large_clusters import PUBLICATION, build_rows, build_store, build_tables


def start_loaded_cluster(case, names, row_count, has_watermark=True):
    """Audits a subscriber whose tables have `row_count` rows each, with one source agent that has -Xmx256m."""
    statements = PUBLICATION + build_tables(names) + build_rows(names, row_count)
    case.source, case.copy = Server(case, "source", statements), Server(case, "copy", statements)
    case.copy.create_subscription(case.source, options="copy_data = false")
    case.source.start_load("SELECT pg_logical_emit_message(true, 'heartbeat', '')", 2)
    copy = {"view": "copy", **build_store(case.copy), **({"watermark_source": "subscription"} if has_watermark else {})}
    cluster = OperatedCluster(case, build_store(case.source, tables=["public.*"], bulk_read_mib_per_second=100), [copy], monitor_names=("m0",))
    del cluster.config["agents"][1]
    if not has_watermark:
        del cluster.config["views"]["copy"]["watermark"]
    cluster.write_config()
    case.java_options = "-Xmx256m -XX:TieredStopAtLevel=1"
    cluster.start_nodes("s0")
    case.java_options = "-Xmx1g -XX:TieredStopAtLevel=1"
    cluster.start_nodes("m0", "c0")
    if not poll_until(lambda: cluster.list_statuses() == {"CAUGHT_UP"}, 150):
        raise RuntimeError(f"expected CAUGHT_UP at the start, got {cluster.describe_verdicts()[:3]}")
    return cluster


def count_records(cluster):
    return sum(map(count_incorrect_records, cluster.list_verdicts()))


def export_keys(cluster):
    lines = send_request("GET", f"http://{cluster.monitor_entries['m0']['http_address']}/api/v1/findings/export").splitlines()
    return {int(line["key"]) for line in map(json.loads, lines[:-1]) if line["key"]}


def delete_rows(cluster, row_count):
    """Deletes the first `row_count` rows from the copy's `items`, and waits until the findings count 99% of them."""
    cluster.case.copy.execute_sql(f"DELETE FROM items WHERE id <= {row_count}")
    if not poll_until(lambda: count_records(cluster) >= 0.99 * row_count, DETECTION_SECONDS):
        raise VerdictError(f"expected findings of {row_count} records, got {cluster.describe_verdicts()}")


def restart_copy_agent(cluster, loses_disk):
    cluster.stop_nodes("c0", is_crash=True)
    if loses_disk:
        cluster.delete_data_directory("c0")
    cluster.start_nodes("c0")


@register_case(control={"damaged_table_count": 10})
def check_losses_in_many_tables(case, damaged_table_count=200):
    """`damaged_table_count` of 200 tables lose 9,900 rows each. The source agent has -Xmx256m and keeps running, and each table is MISSING."""
    names = [f"items_{number}" for number in range(200)]
    cluster = start_loaded_cluster(case, names, 10_000)

    def count_missing_tables():
        return sum(verdict["status"] == "MISSING" for verdict in cluster.list_verdicts())
    case.copy.execute_sql("".join(f"DELETE FROM {name} WHERE id > 100;" for name in names[:damaged_table_count]))
    is_detected = poll_until(lambda: cluster.has_exited("s0") or count_missing_tables() == damaged_table_count, DETECTION_SECONDS)
    poll_until(lambda: cluster.has_exited("s0"), 60)
    if cluster.has_exited("s0") or not is_detected:
        raise VerdictError(f"expected {damaged_table_count} MISSING tables within {DETECTION_SECONDS} s, got {count_missing_tables()}; "
                           f"s0 has exited: {cluster.has_exited('s0')}; its log ends with {cluster.read_log('s0')[-80:]}")


@register_case(control={"lost_count": 100_000})
def check_tracked_keys_exceed_limit(case, lost_count=400_000):
    """A table loses `lost_count` rows, and -Xmx256m limits the tracked keys to 224,000. Their number then stays the same."""
    cluster = start_loaded_cluster(case, ["items"], 410_000)
    delete_rows(cluster, lost_count)
    sleep_seconds(10)
    first_count = len(export_keys(cluster))
    sleep_seconds(30)
    if (last_count := len(export_keys(cluster))) > first_count:
        raise VerdictError(f"expected at most {first_count} tracked keys, got {last_count} after 30 s")


@register_case(control={"loses_disk": False})
def check_large_loss_counted_twice(case, loses_disk=True):
    """A table loses 400,000 rows, above the limit of tracked keys, and its copy agent restarts. The findings count no more than those."""
    cluster = start_loaded_cluster(case, ["items"], 410_000)
    delete_rows(cluster, 400_000)
    sleep_seconds(5)
    restart_copy_agent(cluster, loses_disk)
    sleep_seconds(40)
    if count_records(cluster) > 400_000:
        raise VerdictError(f"expected findings of at most 400000 records, got {cluster.describe_verdicts()}")


@register_case(control={"loses_disk": False})
def check_large_finding_without_watermark(case, loses_disk=True):
    """A copy without a watermark loses 30,000 rows, and its agent restarts. After all but ten are repaired, the export lists those."""
    cluster = start_loaded_cluster(case, ["items"], 40_000, has_watermark=False)
    delete_rows(cluster, 30_000)
    sleep_seconds(5)
    restart_copy_agent(cluster, loses_disk)
    sleep_seconds(25)
    case.copy.execute_sql("INSERT INTO items SELECT i, 0 FROM generate_series(11, 30000) i")
    if not poll_until(lambda: count_records(cluster) == 10 and export_keys(cluster) == set(range(1, 11)), DETECTION_SECONDS):
        raise VerdictError(f"expected a finding of keys 1 to 10, got {cluster.describe_verdicts()}; the export has {sorted(export_keys(cluster))[:12]}")


@register_case(control={"corrupt_count": 100_000})
def check_repair_beyond_key_limit(case, corrupt_count=300_000):
    """`corrupt_count` rows are corrupt, and the limit of tracked keys is 224,000. Once no more are found, `repair` restores the listed ones."""
    cluster = start_loaded_cluster(case, ["items"], 310_000)
    case.copy.execute_sql(f"UPDATE items SET n = 1 WHERE id <= {corrupt_count}")
    sleep_seconds(30)
    result = cluster.run_cli(*cluster.build_repair_arguments())
    if (row_count := int(case.copy.execute_sql("SELECT count(*) FROM items WHERE n = 1"))) > max(0, corrupt_count - 200_000):
        raise VerdictError(f"expected the repair of the listed keys, but {row_count} rows are corrupt: {result.stdout[-500:]}")


@register_case(control={"updated_table_count": 10})
def check_update_of_many_tables(case, updated_table_count=200):
    """One transaction updates the 10,000 rows of each of `updated_table_count` tables. The source agent has -Xmx256m, and all stay intact."""
    names = [f"items_{number}" for number in range(200)]
    cluster = start_loaded_cluster(case, names, 10_000)
    case.source.execute_sql(f"BEGIN; {''.join(f'UPDATE {name} SET n = 1;' for name in names[:updated_table_count])} COMMIT")
    poll_until(lambda: case.copy.execute_sql("SELECT n FROM items_0 WHERE id = 1") == "1", 120)
    sleep_seconds(15)
    poll_until(lambda: cluster.has_exited("s0") or cluster.list_statuses() == {"CAUGHT_UP"}, 90)
    if cluster.has_exited("s0") or cluster.list_statuses() != {"CAUGHT_UP"} or cluster.call_api("m0", "findings?state=all")[1]["findings"]:
        raise VerdictError(f"expected CAUGHT_UP without a finding, got {cluster.describe_verdicts()[:2]}; the log of s0 ends with {cluster.read_log('s0')[-80:]}")


@register_case(repair_beside_slow_writer={"writes_per_second": 2})
def check_repair_beside_writer(case, writes_per_second=50):
    """Another client has written more rows of the copy than are tracked, and keeps writing. `repair` reverts none of them."""
    cluster = start_loaded_cluster(case, ["items"], 310_000)
    case.copy.execute_sql("UPDATE items SET n = 1 WHERE id <= 300000")
    case.copy.start_load("\\set id random(1, 310000)\nUPDATE items SET n = n + 1 WHERE id = :id;", writes_per_second, name="writer")
    sleep_seconds(30)
    result = cluster.run_cli(*cluster.build_repair_arguments())
    if (row_count := int(case.copy.execute_sql("SELECT count(*) FROM items WHERE id <= 300000 AND n = 0"))) or "have grown" not in result.stdout:
        raise VerdictError(f"expected a refusal, got {row_count} reverted rows: {result.stdout[-500:]}")
