"""A new primary accepts writes before the former one is fenced."""
import shutil

from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.operations import OperatedCluster
from harness.postgresql import DURABLE_SLOTS, LAUNCHER, PROGRAMS, Server
from harness.stores import VerdictError, run_command, sleep_seconds, wait_until
from steps.subscribers import PUBLICATION, TABLE, TABLE_ROWS

# Each switchover starts at another time of the agents' probe interval.
SWITCHOVER_COUNT = 4


def move_subscription(subscriber, primary):
    subscriber.execute_sql("ALTER SUBSCRIPTION items DISABLE; ALTER SUBSCRIPTION items SET (slot_name = NONE); DROP SUBSCRIPTION items")
    subscriber.create_subscription(primary, options="copy_data = false")


def rebuild_standby(server, primary):
    shutil.rmtree(server.data_directory)
    run_command(LAUNCHER, PROGRAMS / "pg_basebackup", "-D", server.data_directory, "-d", primary.connection_string, "-R", "-N", "-c", "fast")
    server.start_server()


@register_case(control={"fences_first": True})
def check_postgresql_switchover_with_overlap(case, fences_first=False):
    """record-r10-1: a standby is promoted 3 s before the former primary stops. The subscriber follows the new one, and is intact."""
    primary = Server(case, "source", TABLE + TABLE_ROWS + PUBLICATION, **DURABLE_SLOTS)
    other, subscriber = Server(case, "other", primary=primary), Server(case, "copy", TABLE + PUBLICATION, wal_retrieve_retry_interval="200ms")
    subscriber.create_subscription(primary)
    url = f"jdbc:postgresql://127.0.0.1:{primary.port},127.0.0.1:{other.port}/postgres"
    cluster = OperatedCluster(
        case, {"connector": "postgresql", "options": {"url": url, "user": "postgres", "tables": ["public.*"]}},
        [{"view": "copy", "connector": "postgresql", "options": {"url": subscriber.url, "user": "postgres"}, "watermark_source": "subscription"}],
        monitor_names=("m0",))
    cluster.start_cluster()
    for index in range(SWITCHOVER_COUNT):
        if fences_first:
            primary.stop_server()
        other.execute_sql("SELECT pg_promote()")
        move_subscription(subscriber, other)
        other.execute_sql(f"UPDATE items SET title = 'second' WHERE id = {index + 1}")
        if not fences_first:
            sleep_seconds(3)
            primary.stop_server()
        rebuild_standby(primary, other)
        wait_until("the copy is CAUGHT_UP", lambda: sleep_seconds(2) or cluster.list_statuses() == {"CAUGHT_UP"})
        if findings := cluster.call_api("m0", "findings?state=all&partial=true")[1]["findings"]:
            raise VerdictError(f"after switchover {index + 1}, expected no finding on an intact copy, "
                               f"got {[(finding['kind'], finding['first_key'], finding['resolution']) for finding in findings]}")
        primary, other = other, primary


@register_case(control={"fences_first": True})
def check_mysql_wait_during_overlap(case, fences_first=False):
    """record-r10-2: no wait for the head succeeds while the copy follows the former primary, and lacks a commit of the new one."""
    primary, replica, other = start_replica_set(case, names=("source", "copy", "other"))
    cluster = MySqlCluster(case, [primary, other], replica)
    for index in range(SWITCHOVER_COUNT):
        other.execute_sql("STOP REPLICA; RESET REPLICA ALL")
        if fences_first:
            primary.execute_sql("SET PERSIST read_only = ON")
        other.execute_sql(f"SET PERSIST read_only = OFF; INSERT INTO shop.items VALUES ({100 + index}, 'new primary')")
        if cluster.call_api("m0", "wait/head?timeout_seconds=2")[1]["verified"]:
            counts = [server.execute_sql("SELECT COUNT(*) FROM shop.items") for server in (other, replica)]
            raise VerdictError(f"after switchover {index + 1}, the wait was verified; the new primary and the copy have {counts} rows")
        primary.execute_sql("SET PERSIST read_only = ON")
        for server in (primary, replica):
            server.replicate_from(other)
            server.wait_for_source(other)
        wait_until("the copy is CAUGHT_UP", lambda: sleep_seconds(2) or cluster.list_statuses() == {"CAUGHT_UP"})
        primary, other = other, primary
