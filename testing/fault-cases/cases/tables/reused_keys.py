"""A lost row is named although the source moves it to a key under which the copy holds another row."""
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds
from steps.named_replicas import create_replicas
from steps.postgresql import disable_subscription

SCHEMA = "CREATE TABLE items (rank int PRIMARY KEY, title text)"
ROWS = "INSERT INTO items VALUES (1, 'first'), (2, 'second')"


@register_case(control={"new_rank": 4})
def check_lost_row_takes_held_key(case, new_rank=2):
    """record-r10-5: a subscriber has lost a row, and is stopped. The source moves the next row away, and the lost one to `new_rank`."""
    cluster = create_replicas(case, SCHEMA, ROWS)
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE rank = 1")
    cluster.add_first_note()
    disable_subscription(case)
    case.source.execute_sql(f"UPDATE items SET rank = 3 WHERE rank = 2; UPDATE items SET rank = {new_rank} WHERE rank = 1")
    sleep_seconds(8)
    case.observations.append(f"while the subscriber is stopped: {cluster.list_statuses()}")
    with case.defer_failure():
        cluster.assert_note_is_open()
    case.copy.execute_sql("ALTER SUBSCRIPTION items ENABLE")
    sleep_seconds(8)
    cluster.assert_note_is_open()


@register_case(control={"step_count": 1000000})
def check_lost_row_under_rotating_keys(case, step_count=3):
    """record-r10-5: each write moves the row with the lowest rank to the end, modulo `step_count`. The subscriber has lost one of two rows."""
    cluster = create_replicas(case, f"{SCHEMA}; CREATE SEQUENCE moves START 3", "INSERT INTO items VALUES (1, 'first'), (2, 'second')")
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE rank = 1")
    cluster.add_first_note()
    case.source.start_load(f"SELECT nextval('moves'); UPDATE items SET rank = currval('moves') % {step_count} WHERE rank = (currval('moves') - 2) % {step_count}", 50,
                           name="moves")
    is_verified = poll_until(lambda: cluster.call_api("m0", "wait/head?timeout_seconds=2")[1]["verified"], 20)
    counts = [server.execute_sql("SELECT count(*) FROM items") for server in (case.source, case.copy)]
    with case.defer_failure():
        if is_verified:
            raise VerdictError(f"a wait was verified, but the source and the copy have {counts} rows")
    cluster.assert_note_is_open()
