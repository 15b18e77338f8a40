"""Lookups through the B-trees of a PostgreSQL copy without amcheck."""
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError, wait_until
from steps.named_replicas import SmallCluster, build_store
from steps.subscribers import start_subscriber


@register_case(control={"row_count": 400})
def check_index_damage_in_medium_table(case, row_count=3000):
    """lookups-r10-9: an index lacks a row of a table that is smaller than one slice of lookups."""
    start_subscriber(case, "CREATE TABLE items (id int PRIMARY KEY, number int, title text); CREATE INDEX numbers ON items (number);",
                     f"INSERT INTO items SELECT i, i, 'title ' || i FROM generate_series(1, {row_count}) i")
    case.copy.execute_sql("UPDATE pg_index SET indisready = false WHERE indexrelid = 'numbers'::regclass")
    case.source.execute_sql("INSERT INTO items VALUES (0, 0, 'unindexed')")
    wait_until("the subscriber has row 0", lambda: case.copy.execute_sql("SELECT count(*) FROM items WHERE id = 0") == "1")
    case.copy.execute_sql("UPDATE pg_index SET indisready = true WHERE indexrelid = 'numbers'::regclass; VACUUM ANALYZE items")
    if case.copy.execute_sql("SELECT count(*) FROM items WHERE number = 0") != "0":
        raise RuntimeError("expected that a query through the index misses row 0")
    cluster = SmallCluster(case, [{"view": "copy", **build_store(case.copy), "watermark_source": "subscription"}], scrub_period="3s")
    cluster.start_nodes(*cluster.list_nodes())
    if not poll_until(lambda: any(verdict["reason"] == "copy_unreadable" for verdict in cluster.list_verdicts()), 45):
        raise VerdictError(f"expected copy_unreadable, got {[(verdict['status'], verdict['unchecked_detail']) for verdict in cluster.list_verdicts()]}")
