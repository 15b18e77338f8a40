"""One statement that updates many keys costs a source agent no more than one that updates their values."""
import time

from harness.monitors import poll_until
from harness.nodes import DETECTION_SECONDS, register_case
from harness.stores import VerdictError
from steps.named_replicas import create_replicas

KEYED_SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, title text)"
KEYLESS_SCHEMA = "CREATE TABLE items (id int, title text); CREATE INDEX ON items (id); ALTER TABLE items REPLICA IDENTITY FULL"
VALUE_UPDATE = "UPDATE items SET title = title || ' updated'"


@register_case(control={"update": VALUE_UPDATE}, bulk_update_without_key={"schema": KEYLESS_SCHEMA, "update": VALUE_UPDATE})
def check_bulk_key_update(case, schema=KEYED_SCHEMA, update="UPDATE items SET id = id + 1000000", row_count=60000):
    """counts-r10-6: one statement updates each of 60,000 rows, and an intact subscriber applies it."""
    cluster = create_replicas(case, schema, f"INSERT INTO items SELECT i, 'title ' || i FROM generate_series(1, {row_count}) i", gap_timeout="45s")
    case.java_options = "-Xmx1g"
    cluster.start_cluster()
    case.source.execute_sql(update)
    start_time = time.monotonic()
    if not poll_until(lambda: cluster.call_api("m0", "wait/head?timeout_seconds=2")[1].get("verified"), DETECTION_SECONDS):
        raise VerdictError(f"expected a verified wait within {DETECTION_SECONDS} s, got {cluster.describe_verdicts()}")
    case.observations.append(f"verified after {time.monotonic() - start_time:.0f} s")
