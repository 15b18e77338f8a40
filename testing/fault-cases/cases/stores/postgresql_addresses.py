"""A PostgreSQL source or copy behind an address that can lead to another server."""
from cases.stores.postgresql import SwitchingProxy
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.operations import OperatedCluster
from harness.postgresql import DURABLE_SLOTS, Server
from harness.stores import VerdictError, allocate_port, sleep_seconds
from steps.subscribers import PUBLICATION, TABLE, TABLE_ROWS

MAX_VERDICT_AGE_SECONDS = 10
# The same limit as in the case switched-address.
SWITCH_TIMEOUT_SECONDS = 130


def start_audit(case, server, source_url=None, copy_url=None):
    """The omitted URL is that of a proxy to `server`. Returns the proxy and the cluster."""
    port = allocate_port()
    proxy, proxy_url = SwitchingProxy(port, server.port), f"jdbc:postgresql://127.0.0.1:{port}/postgres"
    case.callback(proxy.listener.close)
    cluster = OperatedCluster(
        case, {"connector": "postgresql", "options": {"url": source_url or proxy_url, "user": "postgres", "tables": ["public.*"]}},
        [{"view": "copy", "connector": "postgresql", "options": {"url": copy_url or proxy_url, "user": "postgres"}, "watermark_source": "subscription"}],
        monitor_names=("m0",))
    cluster.start_cluster()
    return proxy, cluster


@register_case(control={"ends_connections": True})
def check_postgresql_switched_source_address(case, ends_connections=False):
    """record-r10-7: the source's address moves to a promoted standby. The subscriber stays with the former primary, which is read-only."""
    primary = Server(case, "source", TABLE + TABLE_ROWS + PUBLICATION, **DURABLE_SLOTS)
    standby, subscriber = Server(case, "other", primary=primary), Server(case, "copy", TABLE + PUBLICATION)
    subscriber.create_subscription(primary)
    proxy, cluster = start_audit(case, primary, copy_url=subscriber.url)
    primary.execute_sql("ALTER SYSTEM SET default_transaction_read_only = on; SELECT pg_reload_conf()")
    standby.execute_sql("SELECT pg_promote()")
    proxy.target_port = standby.port
    if ends_connections:
        proxy.end_connections()
    standby.execute_sql("INSERT INTO items VALUES (101, 'new primary')")
    with case.defer_failure():
        if cluster.call_api("m0", "wait/head?timeout_seconds=2")[1]["verified"]:
            raise VerdictError("the wait was verified, but the subscriber lacks row 101")
    sleep_seconds(MAX_VERDICT_AGE_SECONDS + 5)
    if "CAUGHT_UP" in cluster.list_statuses():
        raise VerdictError(f"CAUGHT_UP {MAX_VERDICT_AGE_SECONDS + 5} s after the switch, but the subscriber lacks row 101")


@register_case(control={"ends_connections": True})
def check_postgresql_switched_copy_address(case, ends_connections=False):
    """record-r10-7: the address of a copy of named tables moves to another subscriber, which lacks a row. The former one stays up."""
    primary = Server(case, "source", TABLE + TABLE_ROWS + PUBLICATION, **DURABLE_SLOTS)
    old_subscriber, new_subscriber = (Server(case, name, TABLE + PUBLICATION) for name in ("copy", "other"))
    for subscriber in (old_subscriber, new_subscriber):
        subscriber.create_subscription(primary, options=f"slot_name = {subscriber.name}")
    new_subscriber.execute_sql("DELETE FROM items WHERE id = 7")
    proxy, cluster = start_audit(case, old_subscriber, source_url=primary.url)
    proxy.target_port = new_subscriber.port
    if ends_connections:
        proxy.end_connections()
    if not poll_until(lambda: cluster.list_statuses() == {"MISSING"}, SWITCH_TIMEOUT_SECONDS):
        raise VerdictError(f"{SWITCH_TIMEOUT_SECONDS} s after the switch, expected MISSING, got {cluster.describe_verdicts()}")
