"""The same write without a binlog, on a MySQL source and on its replica."""
from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import sleep_seconds


@register_case(control={"logs_on_copy": 1})
def check_mysql_unlogged_write_on_both(case, logs_on_copy=0):
    """lookups-r10-8: a replica that gets the same write right after its source is intact."""
    source, copy = start_replica_set(case)
    cluster = MySqlCluster(case, [source], copy)
    sleep_seconds(3)
    for server, logs_write in ((source, 0), (copy, logs_on_copy)):
        server.execute_sql(f"SET sql_log_bin = {logs_write}; UPDATE shop.items SET title = 'unlogged' WHERE id = 7")
    sleep_seconds(50)
    cluster.assert_findings("in a copy that equals the source")
