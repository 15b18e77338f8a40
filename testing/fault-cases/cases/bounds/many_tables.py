"""One server with thousands of tables."""
import time

from harness.monitors import poll_until
from harness.nodes import register_case
from harness.postgresql import DURABLE_SLOTS, Server
from harness.stores import VerdictError, sleep_seconds
from steps.large_clusters import PUBLICATION, LimitsCluster, build_rows, build_store, build_tables, pin_stores

MAX_OUTAGE_SECONDS = 10
PREFERRED_AGENT, STANDBY_AGENT = "s0", "s1"


def create_cluster(case, table_count):
    """Both servers get their rows directly, since a subscription copies one table after another."""
    pin_stores()
    names = [f"t{number}" for number in range(table_count)]
    schema = PUBLICATION + build_tables(names) + build_rows(names, 10)
    settings = {"max_locks_per_transaction": 1024}
    case.source, case.copy = Server(case, "source", schema, **DURABLE_SLOTS, **settings), Server(case, "copy", schema, **settings)
    case.copy.create_subscription(case.source, options="copy_data = false")
    case.source.start_load("UPDATE t0 SET n = n + 1 WHERE id = 1", 5)
    return LimitsCluster(case, build_store(case.source, tables=["public.*"]),
                         [{"view": "copy", **build_store(case.copy), "watermark_source": "subscription"}])


def measure_outage(cluster, duration_seconds):
    """Returns for how long some view-shard was not CAUGHT_UP."""
    start_time, outage_seconds = time.monotonic(), 0
    while (sample_time := time.monotonic()) - start_time < duration_seconds:
        sleep_seconds(1)
        if cluster.list_statuses() != {"CAUGHT_UP"}:
            outage_seconds += time.monotonic() - sample_time
    return outage_seconds


@register_case(control={"table_count": 500})
def check_failover_with_many_tables(case, table_count=5_000):
    """The source agent of 5,000 PostgreSQL tables is killed while its standby follows it. The verdicts are back within 10 s."""
    cluster = create_cluster(case, table_count)
    case.java_options = "-Xmx1g"
    cluster.start_nodes("m0", "c0", PREFERRED_AGENT)
    cluster.assert_status("CAUGHT_UP", "after the start", 400)
    cluster.start_nodes(STANDBY_AGENT)
    if not poll_until(lambda: "Standby: Following" in cluster.read_log(STANDBY_AGENT), 400):
        raise RuntimeError(f"expected {STANDBY_AGENT} to follow {PREFERRED_AGENT}")
    cluster.stop_nodes(PREFERRED_AGENT, is_crash=True)
    outage_seconds = measure_outage(cluster, 45)
    case.observations.append(f"no verdict for {outage_seconds:.0f} s")
    if outage_seconds > MAX_OUTAGE_SECONDS:
        raise VerdictError(f"expected verdicts within {MAX_OUTAGE_SECONDS} s of the kill")
    case.copy.execute_sql("DELETE FROM t7 WHERE id = 1")
    cluster.assert_status("MISSING", "after the loss of a row", table="t7")
