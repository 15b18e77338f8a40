"""`repair` of a table that a filter withholds, in a MySQL replica with two channels or behind another replica."""
from cases.clients.repair_withheld_data import repair_findings
from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import VerdictError

FILTER = "STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.items) FOR CHANNEL ''; START REPLICA"


@register_case(control={"topology": "one channel"}, repair_filtered_chain={"topology": "chain"})
def check_repair_filtered_channel(case, topology="two channels"):
    """lookups-r10-7: the replica gets no row of a table that a filter on its way from the source ignores."""
    source, copy, other = start_replica_set(case, names=("source", "copy", "other"))
    if topology == "two channels":
        other.execute_sql("STOP REPLICA; RESET REPLICA ALL; RESET BINARY LOGS AND GTIDS; CREATE DATABASE billing")
        copy.execute_sql(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {other.port}, SOURCE_USER = 'root',"
                         "SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1 FOR CHANNEL 'billing'")
    elif topology == "chain":
        copy.replicate_from(other)
    (other if topology == "chain" else copy).execute_sql(FILTER)
    cluster = MySqlCluster(case, [source], copy)
    source.execute_sql("INSERT INTO shop.items VALUES (100, 'withheld')")
    repair_findings(case, cluster, runs_repair=True)
    if copy.execute_sql("SELECT count(*) FROM shop.items WHERE id = 100") != "0":
        raise VerdictError("expected no row 100 in the replica, got it")
