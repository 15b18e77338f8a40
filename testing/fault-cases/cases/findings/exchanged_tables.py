"""Notes of MySQL tables that exchange their names."""
from harness.monitors import poll_until
from harness.mysql import ITEMS, ROWS, MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds, wait_until


@register_case(control={"loses_disk": False})
def check_tables_exchanged_back(case, loses_disk=True):
    """operator-r10-7: a finding gets a note between two exchanges of names, and the monitor loses its disk before the second."""
    def list_findings(table):
        return [finding for finding in cluster.call_api("m0", "findings")[1].get("findings", ()) if finding["table"] == table]

    exchange = "USE shop; RENAME TABLE items TO spare, others TO items, spare TO others"
    source, copy = start_replica_set(case, f"{ITEMS} {ROWS} CREATE TABLE shop.others LIKE shop.items; INSERT INTO shop.others VALUES (500, 'first')")
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("SET sql_log_bin = 0; DELETE FROM shop.items WHERE id = 7")
    wait_until("items has a finding", lambda: list_findings("items"))
    sleep_seconds(3)
    source.execute_sql(exchange)
    wait_until("only others has a finding", lambda: list_findings("others") and not list_findings("items"))
    cluster.add_note("m0", list_findings("others")[0]["id"], "ticket")
    sleep_seconds(3)
    cluster.stop_nodes("m0", is_crash=True)
    if loses_disk:
        cluster.delete_data_directory("m0")
    source.execute_sql(exchange)
    sleep_seconds(8)
    cluster.start_nodes("m0")
    wait_until("only items has a finding", lambda: list_findings("items") and not list_findings("others"))
    if not poll_until(lambda: list((cluster.get_notes("m0") or {}).values()) == [["ticket"]], 10):
        raise VerdictError(f"expected one open finding with the note, got {cluster.get_notes('m0')} of {cluster.list_findings()}")
