"""A MySQL copy that follows a promoted replica which `source_url` does not list."""
from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import sleep_seconds, wait_until


@register_case(control={"ends_dump_threads": True}, mysql_unlisted_writer_stopped_copy={"ends_dump_threads": True, "stops_copy": True})
def check_mysql_just_promoted_unlisted_writer(case, ends_dump_threads=False, stops_copy=False):
    """lookups-r10-4: the former primary still lists the promoted host in SHOW REPLICAS, or the copy stops its replication."""
    primary, copy, promoted = start_replica_set(case, names=("source", "copy", "other"))
    thread_ids = primary.execute_sql("SELECT id FROM performance_schema.processlist WHERE command LIKE 'Binlog Dump%'").split()
    cluster = MySqlCluster(case, [primary], copy)
    promoted.execute_sql("STOP REPLICA; RESET REPLICA ALL; SET PERSIST read_only = OFF")
    copy.replicate_from(promoted)
    if ends_dump_threads:
        primary.execute_sql("".join(f"KILL {thread_id};" for thread_id in thread_ids))
        wait_until("the former primary lists no replica", lambda: not primary.execute_sql("SHOW REPLICAS"))
    promoted.execute_sql("INSERT INTO shop.items VALUES (100, 'new'); UPDATE shop.items SET title = 'new' WHERE id = 1")
    sleep_seconds(8)
    if stops_copy:
        copy.execute_sql("STOP REPLICA")
        sleep_seconds(20)
    case.observations.append(f"{len(primary.execute_sql('SHOW REPLICAS').splitlines())} replicas are listed; {cluster.describe_verdicts()}")
    cluster.assert_findings("in a copy that equals the promoted host")
