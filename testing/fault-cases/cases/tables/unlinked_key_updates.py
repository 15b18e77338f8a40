"""A finding follows its row to a new key, also if the key is deferrable or the row is corrupt."""
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds
from steps.named_replicas import create_replicas

KEY_UPDATE = "UPDATE items SET id = id + 1 WHERE id > 0"


def assert_finding_follows_row(case, schema, title, damage, update=KEY_UPDATE):
    cluster = create_replicas(case, schema, f"INSERT INTO items VALUES (0, 'first'), (1, {title})")
    cluster.start_cluster()
    case.copy.execute_sql(damage)
    cluster.add_first_note()
    case.source.execute_sql(update)
    sleep_seconds(5)
    with case.defer_failure():
        cluster.assert_note_is_open()
    case.source.start_load(update, 30, name="updates")
    sleep_seconds(10)
    is_verified = cluster.call_api("m0", "wait/head?timeout_seconds=2")[1]["verified"]
    if is_verified or not cluster.list_findings("open"):
        raise VerdictError(f"under 30 updates per second, expected an open finding and no verified wait, got {cluster.describe_verdicts()} and {is_verified}")


@register_case(control={"constraint": "NOT DEFERRABLE"})
def check_lost_row_with_deferrable_key(case, constraint="DEFERRABLE"):
    """record-r10-8: a subscriber has lost a row, and so skips each update of its key."""
    assert_finding_follows_row(case, f"CREATE TABLE items (id int PRIMARY KEY {constraint}, title text); ALTER TABLE items REPLICA IDENTITY FULL",
                               "'second'", "DELETE FROM items WHERE id = 1")


@register_case(control={"update": "UPDATE items SET id = id WHERE id > 0"})
def check_corrupt_row_under_key_updates(case, update=KEY_UPDATE):
    """record-r10-9: a subscriber has a wrong TOAST value, which no update of the row's key sends again."""
    assert_finding_follows_row(case, "CREATE TABLE items (id int PRIMARY KEY, title text); ALTER TABLE items ALTER title SET STORAGE EXTERNAL",
                               "repeat('a', 9000)", "UPDATE items SET title = repeat('z', 9000) WHERE id = 1", update)
