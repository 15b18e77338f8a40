"""catchup repair, while the subscriber under repair becomes the source."""
from cases.clients.repair_failover import start_repair
from harness.nodes import count_incorrect_records, register_case
from harness.postgresql import DURABLE_SLOTS, PUBLICATION, Server
from harness.stores import TITLE_TABLE, VerdictError, build_insert

ROW_COUNT = 400


def set_read_only(server, value):
    server.execute_sql(f"SET default_transaction_read_only = off; ALTER SYSTEM SET default_transaction_read_only = {value}; SELECT pg_reload_conf()")
    while server.execute_sql("SHOW default_transaction_read_only") != value:
        pass


@register_case(control={"overlaps_repair": False})
def check_repair_across_cutover(case, overlaps_repair=True):
    """The source is fenced, and then its subscriber accepts writes. The repair of that subscriber reverts none of them."""
    case.source = Server(case, "source", f"{TITLE_TABLE}; {PUBLICATION}; {build_insert(1, ROW_COUNT)}", **DURABLE_SLOTS)
    case.copy = Server(case, "copy", f"{TITLE_TABLE}; {PUBLICATION}", **DURABLE_SLOTS)
    case.copy.create_subscription(case.source)
    set_read_only(case.copy, "on")
    case.start_catchup(case.source.build_store_config(url=f"jdbc:postgresql://127.0.0.1:{case.source.port},127.0.0.1:{case.copy.port}/postgres"),
                       {**case.copy.build_store_config(watermark_source="subscription"), "repair": {"url": case.copy.url, "user": "postgres"}},
                       watermark="contiguous")
    case.assert_baseline()
    case.copy.execute_sql("SET default_transaction_read_only = off; UPDATE items SET title = 'wrong'")
    case.source.execute_sql("INSERT INTO items VALUES (0, 'title 0')")
    case.assert_within(60, "in each row", "MISSING", lambda verdict: count_incorrect_records(verdict) == ROW_COUNT)
    repair = start_repair(case, "--rate", ROW_COUNT)
    while case.copy.execute_sql("SELECT count(*) FROM items WHERE title = 'wrong'") == str(ROW_COUNT):
        if repair.poll() is not None:
            raise RuntimeError(f"the repair exited with {repair.returncode} before its first write")
    if not overlaps_repair:
        repair.wait(150)

    set_read_only(case.source, "on")
    set_read_only(case.copy, "off")
    case.copy.execute_sql("UPDATE items SET title = 'committed'")
    repair.wait(150)

    reverted_count = int(case.copy.execute_sql("SELECT count(*) FROM items WHERE title <> 'committed'"))
    case.observations.append(f"the repair exits with {repair.returncode}: {' '.join((case.directory / 'repair.log').read_text().split())[-400:]}")
    if reverted_count:
        raise VerdictError(f"expected the committed write in each row of the new primary, got {reverted_count} reverted rows; {case.describe_verdicts()}")


@register_case(control={"is_written": False})
def check_repair_after_cutover(case, is_written=True):
    """remainder-r8-17: the application has moved to the subscriber, and no setting has changed. The repair reverts none of its writes."""
    case.source = Server(case, "source", f"{TITLE_TABLE}; {PUBLICATION}; {build_insert(1, ROW_COUNT)}", **DURABLE_SLOTS)
    case.copy = Server(case, "copy", f"{TITLE_TABLE}; {PUBLICATION}; CREATE SEQUENCE ids START {ROW_COUNT + 1}", **DURABLE_SLOTS)
    case.copy.create_subscription(case.source)
    case.start_catchup(case.source.build_store_config(),
                       {**case.copy.build_store_config(watermark_source="subscription"), "repair": {"url": case.copy.url, "user": "postgres"}},
                       watermark="contiguous")
    case.assert_baseline()
    insert = "INSERT INTO items VALUES (nextval('ids'), 'committed')"
    case.copy.execute_sql(insert)
    if is_written:
        case.copy.start_load(insert, 20)
    case.assert_within(60, "after the first write", "MISSING")
    exit_code = start_repair(case).wait(150)

    is_kept = case.copy.execute_sql(f"SELECT count(*) FROM items WHERE id = {ROW_COUNT + 1}") == "1"
    if is_kept != is_written or bool(exit_code) != is_written:
        raise VerdictError(f"expected {'a refusal' if is_written else 'a repair'}, got exit code {exit_code}: {(case.directory / 'repair.log').read_text()[-400:]}")
