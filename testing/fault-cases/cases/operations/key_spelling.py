"""The spelling of numeric keys, which depends on the kinds of all copies."""
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError
from steps.named_replicas import build_store, create_replicas

KEYS = ("1.25", "1.50", "1.75", "2.00")


@register_case(control={"is_reloaded": False})
def check_first_index_beside_table_copy(case, is_reloaded=True):
    """operator-r10-5: a reload adds an intact index, whose IDs have the stored spelling, to a cluster whose copies were all tables."""
    cluster = create_replicas(case, "CREATE TABLE prices (id numeric PRIMARY KEY, title text)",
                              f"INSERT INTO prices SELECT unnest(ARRAY[{', '.join(KEYS)}]), 'price'")
    case.create_index()
    case.index_documents({key: {"title": "price"} for key in KEYS})
    case.call_opensearch("POST", f"{case.identifier}/_refresh")
    if is_reloaded:
        cluster.start_cluster()
    cluster.config["views"]["search"] = {**cluster.config["views"]["subscriber"], "projection": {"table": "prices", "fields": {"title": "string"}}}
    cluster.config["agents"][-1]["copies"].append(
        {"view": "search", **case.build_index_config(), "watermark_source": build_store(case.source, query="SELECT pg_current_wal_lsn()")})
    cluster.write_config()
    if not is_reloaded:
        cluster.start_cluster()
    cluster.assert_no_finding("search", 25)
    if not poll_until(lambda: cluster.list_statuses() == {"CAUGHT_UP"} and cluster.list_view_statuses("search"), 30) or cluster.list_findings():
        raise VerdictError(f"expected two intact views, got {cluster.describe_verdicts()} and {cluster.describe_findings()}")
