"""`repair` of columns and tables that replication withholds on purpose."""
from harness.monitors import poll_until
from harness.mysql import ITEMS, ROWS, MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.postgresql import DURABLE_SLOTS, Server
from harness.stores import VerdictError
from steps.subscribers import PUBLICATION, run_repair, start_audit


def repair_findings(case, cluster, runs_repair):
    if not poll_until(lambda: "MISSING" in cluster.list_statuses(), 60):
        raise RuntimeError(f"expected MISSING, got {cluster.describe_verdicts()}")
    if runs_repair:
        case.observations.append("exit code {}: {}".format(*run_repair(cluster, "--timeout", "20s")))


@register_case(control={"runs_repair": False})
def check_repair_unpublished_column(case, runs_repair=True):
    """clients-r10-4: a column that the publication's column list omits stays empty in the subscriber."""
    table = "CREATE TABLE items (id int PRIMARY KEY, title text, tax_id text);"
    case.source = Server(case, "source", f"""{table} INSERT INTO items SELECT i, 'first', nullif(i % 2, 0) FROM generate_series(1, 20) i;
        {PUBLICATION} CREATE PUBLICATION published FOR TABLE items (id, title)""", **DURABLE_SLOTS)
    case.copy = Server(case, "copy", table + PUBLICATION)
    case.copy.create_subscription(case.source, "published")
    case.source.execute_sql("UPDATE items SET title = 'second'")
    repair_findings(case, start_audit(case, requires_baseline=False), runs_repair)
    if (value_count := case.copy.execute_sql("SELECT count(tax_id) FROM items")) != "0":
        raise VerdictError(f"expected no tax_id in the subscriber, got {value_count}")


@register_case(control={"runs_repair": False})
def check_repair_ignored_table(case, runs_repair=True):
    """clients-r10-4: a MySQL replica gets no row of a table that its replication filter ignores."""
    source, copy = start_replica_set(case, ITEMS + ROWS)
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("STOP REPLICA; CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.items); START REPLICA")
    source.execute_sql("INSERT INTO shop.items VALUES (100, 'withheld')")
    repair_findings(case, cluster, runs_repair)
    if copy.execute_sql("SELECT count(*) FROM shop.items WHERE id = 100") != "0":
        raise VerdictError("expected no row 100 in the replica, got it")
