"""`wait --head` right after the source's address has moved to a replica that was behind the former primary."""
from cases.stores.postgresql import SwitchingProxy
from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import VerdictError, allocate_port


@register_case(control={"lost_transaction_count": 0})
def check_wait_after_lossy_address_move(case, lost_transaction_count=3):
    """lookups-r10-1: the copy follows the former MySQL primary, which has transactions that the promoted replica lacks."""
    primary, copy, promoted = start_replica_set(case, names=("source", "copy", "other"))
    proxy = SwitchingProxy(port := allocate_port(), primary.port)
    case.callback(proxy.listener.close)
    proxy.port = port
    cluster = MySqlCluster(case, [proxy], copy)
    promoted.execute_sql("STOP REPLICA; RESET REPLICA ALL; SET PERSIST read_only = OFF")
    for key in range(1, lost_transaction_count + 1):
        primary.execute_sql(f"UPDATE shop.items SET title = 'former primary' WHERE id = {key}")
    proxy.target_port = promoted.port
    promoted.execute_sql("INSERT INTO shop.items VALUES (100, 'new primary')")
    if cluster.call_api("m0", "wait/head?timeout_seconds=8")[1]["verified"]:
        row_count = copy.execute_sql("SELECT count(*) FROM shop.items WHERE id = 100")
        raise VerdictError(f"the wait was verified, but the copy has {row_count} rows with the key 100")
    case.observations.append(f"not verified: {cluster.describe_verdicts()}")
