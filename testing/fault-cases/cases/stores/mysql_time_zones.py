"""MySQL servers whose time zone is not UTC, with expressions that depend on it."""
from harness.monitors import poll_until
from harness.mysql import MySqlCluster, MySqlServer
from harness.nodes import register_case
from harness.stores import VerdictError
from steps.mysql_replicas import assert_statuses_absent
from steps.subscribers import run_repair


def start_replica(case, time_zone, definition):
    """Returns the source and the replica. At +02:00, each row's time is on another day than in UTC."""
    source, copy = (MySqlServer(case, name, time_zone) for name in ("source", "copy"))
    rows = ", ".join(f"({key}, '2027-01-02 00:30:00')" for key in range(1, 21))
    source.execute_sql(f"CREATE DATABASE shop; CREATE TABLE shop.items (id int PRIMARY KEY, at timestamp NULL, {definition});"
                       f"INSERT INTO shop.items (id, at) VALUES {rows}")
    copy.execute_sql("SET PERSIST read_only = ON")
    copy.replicate_from(source)
    copy.wait_for_source(source)
    return source, copy


@register_case(control={"time_zone": "+00:00"})
def check_indexed_virtual_date(case, time_zone="+02:00"):
    """clients-r10-2: an intact replica has an index on a virtual column with the date of a TIMESTAMP."""
    source, copy = start_replica(case, time_zone, "day date AS (date(at)), KEY (day)")
    try:
        cluster = MySqlCluster(case, [source], copy)
    except RuntimeError as error:
        raise VerdictError(str(error)) from None
    assert_statuses_absent(cluster, "after the start", ("UNKNOWN", "MISSING"), 50)


@register_case(control={"time_zone": "+00:00"})
def check_repair_functional_index(case, time_zone="+02:00"):
    """clients-r10-3: after a repair, an index on the date of a TIMESTAMP has one entry for each row, under its local date."""
    source, copy = start_replica(case, time_zone, "KEY day ((date(at)))")
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("DELETE FROM shop.items WHERE id = 1; INSERT INTO shop.items VALUES (99, '2027-01-02 00:30:00')")
    if not poll_until(lambda: len(cluster.list_findings()) == 2, 60):
        raise VerdictError(f"expected 2 findings, got {cluster.describe_verdicts()}")
    code, output = run_repair(cluster, "--timeout", "20s")
    case.observations.append(f"exit code {code}: {output}")
    indexed_keys, keys = (copy.execute_sql(f"SELECT id FROM shop.items {hint} INDEX (day) WHERE date(at) = '2027-01-02' ORDER BY id").split()
                          for hint in ("FORCE", "IGNORE"))
    check_result = copy.execute_sql("CHECK TABLE shop.items")
    if indexed_keys != keys or not check_result.endswith("OK"):
        raise VerdictError(f"expected an intact index, got differences in the keys {set(indexed_keys) ^ set(keys)}, and {check_result}")
