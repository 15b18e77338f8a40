"""Notes that must not reach the finding of another record."""
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds, wait_until
from steps.named_replicas import build_rows, create_replicas

SCHEMA = "CREATE TABLE drafts (id int PRIMARY KEY, title text); CREATE TABLE orders (LIKE drafts INCLUDING ALL)"


@register_case(control={"loses_disk": False})
def check_unrelated_note_after_snapshot(case, loses_disk=True):
    """limits-r10-1: the finding of a once verified row takes no note from a dropped table's equal key after a new snapshot."""
    def list_metadata():
        return [(finding["id"], finding["first_seen"], finding["notes"]) for finding in cluster.list_findings("open")]

    cluster = create_replicas(case, SCHEMA, build_rows("drafts") + build_rows("orders"))
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM drafts WHERE id = 3")
    cluster.add_first_note()
    for server in (case.source, case.copy):
        server.execute_sql("DROP TABLE drafts")
    wait_until("the finding of drafts is archived", lambda: cluster.list_findings("closed"))
    case.copy.execute_sql("DELETE FROM orders WHERE id = 3")
    wait_until("orders has a finding", list_metadata)
    sleep_seconds(4)
    expected_metadata = list_metadata()
    cluster.stop_nodes("s0", "c0")
    if loses_disk:
        cluster.delete_data_directory("s0")
    cluster.start_nodes("s0", "c0")
    sleep_seconds(8)
    wait_until("orders is MISSING", lambda: cluster.list_statuses() == {"MISSING"})
    if poll_until(lambda: list_metadata() != expected_metadata, 8):
        raise VerdictError(f"expected the open findings {expected_metadata}, got {list_metadata()}")
