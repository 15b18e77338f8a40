"""A surplus of equal rows keeps its finding while the subscriber's exact position is unknown."""
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds, wait_until
from steps.named_replicas import create_replicas
from steps.postgresql import disable_subscription

SCHEMA = "CREATE TABLE items (value int); ALTER TABLE items REPLICA IDENTITY FULL; CREATE SCHEMA bulk; CREATE TABLE bulk.imports (body text)"


def import_rows(case):
    """The agent's feed streams this transaction, since it exceeds logical_decoding_work_mem."""
    case.source.execute_sql("INSERT INTO bulk.imports SELECT repeat('x', 1000) FROM generate_series(1, 80000)")
    wait_until("the subscriber has the rows", lambda: case.copy.execute_sql("SELECT count(*) FROM bulk.imports") == "80000")


@register_case(control={"restarts_agent": False}, extra_equal_row_after_large_transaction={"restarts_agent": False, "has_large_transaction": True})
def check_extra_equal_row_after_agent_restart(case, restarts_agent=True, has_large_transaction=False):
    """record-r10-6: a subscriber has one equal row too many, and is stopped. The source inserts another such row."""
    cluster = create_replicas(case, SCHEMA, "INSERT INTO items SELECT 1 FROM generate_series(1, 10)")
    cluster.start_cluster()
    case.copy.execute_sql("INSERT INTO items VALUES (1)")
    case.source.execute_sql("INSERT INTO items VALUES (2)")
    cluster.add_first_note()
    if has_large_transaction:
        import_rows(case)
    disable_subscription(case)
    if restarts_agent:
        cluster.stop_nodes("c0")
        cluster.start_nodes("c0")
    case.source.execute_sql("INSERT INTO items VALUES (1)")
    is_verified = cluster.call_api("m0", "wait/head?timeout_seconds=15", timeout_seconds=25)[1]["verified"]
    case.copy.execute_sql("ALTER SUBSCRIPTION items ENABLE")
    sleep_seconds(8)
    counts = [server.execute_sql("SELECT count(*) FROM items") for server in (case.source, case.copy)]
    with case.defer_failure():
        if is_verified:
            raise VerdictError(f"the wait was verified; once the subscriber has caught up, the source and the copy have {counts} rows")
    cluster.assert_note_is_open()
