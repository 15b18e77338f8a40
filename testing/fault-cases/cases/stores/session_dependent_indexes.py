"""Indexes whose expressions depend on a setting that catchup's sessions change."""
from harness.monitors import poll_until
from harness.mysql import MySqlCluster, MySqlServer
from harness.nodes import register_case
from harness.operations import OperatedCluster
from harness.postgresql import DURABLE_SLOTS, Server
from harness.stores import VerdictError
from steps.mysql_replicas import assert_statuses_absent
from steps.subscribers import PUBLICATION, run_repair, start_audit

LOCAL_DATE = "(at AT TIME ZONE 'IST')::date"
DOCUMENT = """'{"at": "2027-01-02T00:30:00+02:00"}'"""


def start_subscriber(case, expression, settings):
    table = f"CREATE TABLE items (id int PRIMARY KEY, at timestamptz, payload bytea); CREATE INDEX computed ON items (({expression}));"
    rows = "INSERT INTO items SELECT i, '2027-01-02 00:30+05:30', 'abc' FROM generate_series(1, 20) i;"
    case.source = Server(case, "source", table + rows + PUBLICATION, **DURABLE_SLOTS, **settings)
    case.copy = Server(case, "copy", table + PUBLICATION, **settings)
    case.copy.create_subscription(case.source)


def start_replica(case, time_zone, definition):
    source, copy = (MySqlServer(case, name, time_zone) for name in ("source", "copy"))
    rows = ", ".join(f"({key}, {DOCUMENT})" for key in range(1, 21))
    source.execute_sql(f"CREATE DATABASE shop; CREATE TABLE shop.items (id int PRIMARY KEY, document json, {definition});"
                       f"INSERT INTO shop.items (id, document) VALUES {rows}")
    copy.execute_sql("SET PERSIST read_only = ON")
    copy.replicate_from(source)
    copy.wait_for_source(source)
    return source, copy


def assert_intact(cluster):
    if not poll_until(lambda: cluster.list_statuses() == {"CAUGHT_UP"}, 30):
        raise VerdictError(f"expected CAUGHT_UP, got {cluster.describe_verdicts()}")
    assert_statuses_absent(cluster, "after the start", ("UNKNOWN", "MISSING"), 15)


@register_case(control={"settings": {"timezone": "UTC"}},
               indexed_bytea_text={"expression": "md5(payload::text)", "settings": {"bytea_output": "escape"}})
def check_indexed_zone_abbreviation(case, expression=LOCAL_DATE, settings=None):
    """lookups-r10-2: an intact subscriber has an index on an expression whose value depends on the server's `settings`."""
    start_subscriber(case, expression, settings or {"timezone": "Asia/Kolkata"})
    case.copy.execute_sql("CREATE EXTENSION amcheck; SELECT bt_index_check('computed', true); DROP EXTENSION amcheck")
    assert_intact(start_audit(case, requires_baseline=False))


@register_case(control={"time_zone": "UTC"})
def check_repair_indexed_zone_abbreviation(case, time_zone="Asia/Kolkata"):
    """lookups-r10-3: after a repair, an index on the local date finds the inserted row."""
    start_subscriber(case, LOCAL_DATE, {"timezone": time_zone})
    # With amcheck, the agent makes no lookups in B-trees.
    case.copy.execute_sql("CREATE EXTENSION amcheck")
    cluster = start_audit(case, requires_baseline=False)
    poll_until(cluster.list_statuses, 30)
    case.copy.execute_sql("DELETE FROM items WHERE id = 1")
    if not poll_until(lambda: cluster.list_statuses() == {"MISSING"}, 60):
        raise RuntimeError(f"expected MISSING, got {cluster.describe_verdicts()}")
    case.observations.append("exit code {}: {}".format(*run_repair(cluster, "--timeout", "20s")))
    query = f"SELECT count(*) FROM items WHERE {LOCAL_DATE} = ('2027-01-02 00:30+05:30'::timestamptz AT TIME ZONE 'IST')::date"
    counts = [case.copy.execute_sql(f"SET {settings} = off; {query}") for settings in ("enable_seqscan", "enable_bitmapscan = off; SET enable_indexscan")]
    if counts[0] != counts[1]:
        raise VerdictError(f"expected equal row counts with and without the index, got {counts}")


@register_case(control={"time_zone": "+00:00"})
def check_indexed_json_time(case, time_zone="+02:00"):
    """lookups-r10-10: an intact MySQL replica has an index on a virtual DATETIME, from a text with an offset."""
    source, copy = start_replica(case, time_zone, "at datetime AS (document->>'$.at'), KEY (at)")
    case.observations.append(copy.execute_sql("CHECK TABLE shop.items"))
    options = {"url": copy.url, "source_url": source.url, "user": "root"}
    cluster = OperatedCluster(case, {"connector": "mysql", "options": {"url": source.url, "user": "root", "tables": ["shop.*"]}},
                              [{"view": "copy", "connector": "mysql", "watermark_source": "replay", "options": options}], monitor_names=("m0",))
    cluster.start_nodes(*cluster.list_nodes())
    assert_intact(cluster)


@register_case(control={"time_zone": "+00:00"})
def check_repair_indexed_json_time(case, time_zone="+02:00"):
    """lookups-r10-3: after a repair, a functional index on a text with an offset finds the inserted row."""
    expression = "CAST(document->>'$.at' AS datetime)"
    source, copy = start_replica(case, time_zone, f"KEY at (({expression}))")
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("DELETE FROM shop.items WHERE id = 1")
    if not poll_until(lambda: cluster.list_statuses() == {"MISSING"}, 60):
        raise RuntimeError(f"expected MISSING, got {cluster.describe_verdicts()}")
    case.observations.append("exit code {}: {}; {}".format(*run_repair(cluster, "--timeout", "20s"), cluster.list_statuses()))
    local_time = copy.execute_sql(f"SELECT {expression} FROM shop.items WHERE id = 2")
    counts = [copy.execute_sql(f"SELECT count(*) FROM shop.items {hint} INDEX (at) WHERE {expression} = TIMESTAMP '{local_time}'")
              for hint in ("FORCE", "IGNORE")]
    if counts[0] != counts[1]:
        raise VerdictError(f"expected equal row counts with and without the index, got {counts}, and {copy.execute_sql('CHECK TABLE shop.items')}")
