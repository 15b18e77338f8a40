"""`wait --head` counts DDL that changes what the rows hold."""
from harness.nodes import register_case
from harness.stores import VerdictError
from steps.named_replicas import build_rows, create_replicas

GENERATED_COLUMN = "GENERATED ALWAYS AS (id * 2) STORED"


@register_case(control={"statement": "ALTER TABLE items ALTER title TYPE text USING title || '!'"},
               wait_after_new_expression={"statement": "ALTER TABLE items ALTER price SET EXPRESSION AS (id * 3)", "price": GENERATED_COLUMN})
def check_wait_after_added_column(case, statement="ALTER TABLE items ADD state text DEFAULT 'open'", price="DEFAULT 2"):
    """record-r10-10: no wait for the head succeeds until a paused standby has replayed `statement`."""
    # The second table keeps the agent's slot open, which a paused standby could not create again.
    schema = f"CREATE TABLE items (id int PRIMARY KEY, title text, price int {price}); CREATE TABLE users (id int PRIMARY KEY)"
    cluster = create_replicas(case, schema, build_rows("items"), views=("standby",))
    cluster.start_cluster()
    case.standby.execute_sql("SELECT pg_wal_replay_pause()")
    case.source.execute_sql(statement)
    if cluster.call_api("m0", "wait/head?timeout_seconds=8")[1]["verified"]:
        rows = [server.execute_sql("SELECT * FROM items WHERE id = 1") for server in (case.source, case.standby)]
        raise VerdictError(f"the wait was verified, but the source and the standby have the rows {rows}")
    case.standby.execute_sql("SELECT pg_wal_replay_resume()")
    if not cluster.call_api("m0", "wait/head?timeout_seconds=30", timeout_seconds=40)[1]["verified"]:
        raise VerdictError(f"expected a verified wait after the replay, got {cluster.describe_verdicts()}")
