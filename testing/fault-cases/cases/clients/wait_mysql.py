"""`wait --head` with a MySQL source."""
import signal
from concurrent.futures import ThreadPoolExecutor

from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import VerdictError

WAIT_COUNT = 60


@register_case(control={"storage": "STORED"})
def check_wait_after_added_virtual_column(case, storage="VIRTUAL"):
    """lookups-r10-5: no wait for the head succeeds while a stopped replica lacks a generated column."""
    source, copy = start_replica_set(case)
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("STOP REPLICA")
    source.execute_sql(f"ALTER TABLE shop.items ADD price int AS (id * 3) {storage}")
    if cluster.call_api("m0", "wait/head?timeout_seconds=8")[1]["verified"]:
        rows = [server.execute_sql("SELECT * FROM shop.items WHERE id = 1") for server in (source, copy)]
        raise VerdictError(f"the wait was verified, but the source and the replica have the rows {rows}")


@register_case(control={"pauses_host": False})
def check_waits_with_hung_host(case, pauses_host=True):
    """lookups-r10-6: concurrent waits for an intact, idle copy succeed while another host of the source's URL does not answer."""
    source, copy, other = start_replica_set(case, names=("source", "copy", "other"))
    cluster = MySqlCluster(case, [source, other], copy)
    if pauses_host:
        other.process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(WAIT_COUNT) as executor:
        replies = list(executor.map(lambda _: cluster.call_api("m0", "wait/head?timeout_seconds=10", timeout_seconds=20), range(WAIT_COUNT)))
    if (verified_count := sum(bool(body.get("verified")) for _, body in replies)) < WAIT_COUNT:
        raise VerdictError(f"expected {WAIT_COUNT} verified waits, got {verified_count}; HTTP statuses {({code for code, _ in replies})}; "
                           f"{cluster.describe_verdicts()}")
