"""A lost row keeps its finding while the rows of its table take each other's keys."""
from collections import Counter

from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds, wait_until
from steps.named_replicas import create_replicas
from steps.postgresql import disable_subscription

SCHEMA = "CREATE TABLE items (rank int PRIMARY KEY {constraint}, title text); ALTER TABLE items REPLICA IDENTITY FULL"
ROWS = "INSERT INTO items VALUES (1, 'first'), (2, 'second'), (3, 'third')"
EXCHANGE = ["UPDATE items SET rank = 0 WHERE rank = 2", "UPDATE items SET rank = 2 WHERE rank = 3", "UPDATE items SET rank = 3 WHERE rank = 0"]


def assert_note_outlasts_transactions(case, constraint, transactions):
    cluster = create_replicas(case, SCHEMA.format(constraint=constraint), ROWS)
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE rank = 2")
    cluster.add_first_note()
    case.source.execute_sql("".join(f"BEGIN; {statements}; COMMIT;" for statements in transactions))
    sleep_seconds(8)
    case.observations.append(f"the subscriber has the titles {case.copy.execute_sql('SELECT array_agg(title) FROM items')}")
    cluster.assert_note_is_open()


@register_case(control={"is_atomic": False})
def check_lost_row_exchanges_key(case, is_atomic=True):
    """counts-r10-1: a subscriber has lost a row. One transaction exchanges its key with another row's, through a free key."""
    assert_note_outlasts_transactions(case, "NOT DEFERRABLE", ["; ".join(EXCHANGE)] if is_atomic else EXCHANGE)


@register_case(control={"distance": 10})
def check_lost_row_in_shifted_list(case, distance=1):
    """counts-r10-1: a subscriber has lost the second of three rows. One statement adds `distance` to each deferrable key."""
    assert_note_outlasts_transactions(case, "DEFERRABLE", [f"UPDATE items SET rank = rank + {distance}"])


def build_random_move(key_count):
    """Moves a random row to a random free one of `key_count` keys."""
    return (f"UPDATE items SET rank = (SELECT i FROM (SELECT random(1, {key_count}) AS i FROM generate_series(1, 50)) keys "
            "WHERE i NOT IN (SELECT rank FROM items) LIMIT 1) WHERE rank = (SELECT rank FROM items ORDER BY random() LIMIT 1)")


def start_with_lost_row(case, constraint="", title="'title ' || i", has_watermark=True):
    """The subscriber has lost one of eight rows, whose finding has a note."""
    cluster = create_replicas(case, SCHEMA.format(constraint=constraint), f"INSERT INTO items SELECT i, {title} FROM generate_series(1, 8) i")
    if not has_watermark:
        del cluster.config["views"]["subscriber"]["watermark"], cluster.config["agents"][-1]["copies"][0]["watermark_source"]
        cluster.write_config()
    cluster.start_cluster()
    case.copy.execute_sql("DELETE FROM items WHERE rank = 2")
    cluster.add_first_note()
    return cluster


def assert_loss_stays_named(case, cluster, update, rate=20):
    case.source.start_load(update, rate, name="updates")
    statuses, verified_count = Counter(), 0
    for _ in range(15):
        sleep_seconds(0.5)
        statuses.update(cluster.list_statuses())
        verified_count += cluster.call_api("m0", "wait/head?timeout_seconds=1")[1]["verified"]
    row_counts = [server.execute_sql("SELECT count(*) FROM items") for server in (case.source, case.copy)]
    with case.defer_failure():
        if verified_count or statuses.keys() & {"CAUGHT_UP", "LAGGING"}:
            raise VerdictError(f"the source and the copy have {row_counts} rows, but {verified_count} of 15 waits were verified, with {dict(statuses)}")
    cluster.assert_note_is_open()


@register_case(control={"distance": 12})
def check_lost_row_under_shifted_keys(case, distance=1):
    """counts-r10-1: one statement adds `distance` to each deferrable key, modulo 24, 20 times per second."""
    assert_loss_stays_named(case, start_with_lost_row(case, "DEFERRABLE"), f"UPDATE items SET rank = (rank + {distance}) % 24")


@register_case(control={"has_watermark": True})
def check_lost_row_moves_without_watermark(case, has_watermark=False, key_count=12, rate=20):
    """counts-r10-4: the copy has no watermark. Each transaction moves one row to a free one of `key_count` keys."""
    assert_loss_stays_named(case, start_with_lost_row(case, has_watermark=has_watermark), build_random_move(key_count), rate)


@register_case(control={"title": "'title ' || i"})
def check_lost_equal_row_of_stopped_subscriber(case, title="'equal'"):
    """counts-r10-5: rows that differ only in their keys move to free keys. The subscriber has lost one, and stops for 20 s."""
    def repeat_for_tables(statements):
        return "".join(f"{statements};\n".replace("items", f"items_{number}") for number in range(table_count))

    def count_notes(step):
        note_count = sum(bool(finding["notes"]) for finding in cluster.list_findings("open"))
        case.observations.append(f"{note_count} notes after {step}")
        return note_count

    table_count = 12  # The outcome of one table depends on its random moves.
    cluster = create_replicas(case, repeat_for_tables(SCHEMA.format(constraint="")),
                              repeat_for_tables(f"INSERT INTO items SELECT i, {title} FROM generate_series(1, 8) i"))
    cluster.start_cluster()
    case.copy.execute_sql(repeat_for_tables("DELETE FROM items WHERE rank = 2"))
    wait_until("each table has a finding", lambda: len(cluster.list_findings("open")) == table_count)
    for finding in cluster.list_findings("open"):
        cluster.add_note("m0", finding["id"], "ticket")
    case.source.start_load(repeat_for_tables(build_random_move(12)), 20, name="updates")
    sleep_seconds(10)
    count_notes("the first moves")
    disable_subscription(case)
    sleep_seconds(20)
    count_notes("the subscriber's stop")
    case.copy.execute_sql("ALTER SUBSCRIPTION items ENABLE")
    sleep_seconds(8)
    if count_notes("the subscriber's return") != table_count:
        raise VerdictError(f"expected {table_count} open findings with a note, got {Counter(finding['resolution'] for finding in cluster.list_findings())}")
