"""Keys that are written 100 times per second, and stores that are replaced."""
import shutil
import signal
import time

from harness.monitors import poll_until
from harness.nodes import DETECTION_SECONDS, register_case
from harness.stores import VerdictError, run_command, sleep_seconds
from steps.named_replicas import build_rows, create_replicas

DAMAGE = """DELETE FROM lost WHERE id = 1;
CREATE FUNCTION skip_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE FUNCTION corrupt_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.title = NULL; RETURN NEW; END';
CREATE TRIGGER damage BEFORE UPDATE ON frozen FOR EACH ROW EXECUTE FUNCTION skip_write(); ALTER TABLE frozen ENABLE ALWAYS TRIGGER damage;
CREATE TRIGGER damage BEFORE UPDATE ON altered FOR EACH ROW EXECUTE FUNCTION corrupt_row(); ALTER TABLE altered ENABLE ALWAYS TRIGGER damage"""
EXPECTED_FINDINGS = [("subscriber", "altered", "corrupt", None), ("subscriber", "frozen", "stale", None), ("subscriber", "lost", "absent", None)]


def assert_no_verified_wait(cluster, tables):
    for table in tables:
        if cluster.call_api("m0", f"wait/head?view=subscriber&table={table}&timeout_seconds=1")[1].get("verified"):
            raise VerdictError(f"the wait for the wrong table {table} was verified")


@register_case(damaged_hot_keys_under_max_applied={"watermark": "max_applied"})
def check_damaged_hot_keys(case, watermark="contiguous"):
    """L2: a hot row that is lost, never updated or always corrupted has one finding, also after each agent has crashed. An intact one has none."""
    tables = ("intact", "lost", "frozen", "altered")
    cluster = create_replicas(case, ";".join(f"CREATE TABLE {table} (id int PRIMARY KEY, title text, total int DEFAULT 0)" for table in tables),
                              "".join(map(build_rows, tables)), views=("subscriber", "standby"), gap_timeout="45s", watermark=watermark)
    cluster.config["agents"].append(cluster.build_agent("s1", source=True))
    cluster.write_config()
    for table in tables:
        case.source.start_load(f"UPDATE {table} SET total = total + 1 WHERE id = 1", 100, name=table)
    cluster.start_cluster()
    case.copy.execute_sql(DAMAGE)
    deadline = time.monotonic() + DETECTION_SECONDS
    sleep_seconds(1)

    def assert_findings(label):
        findings = sorted((finding["view"], finding["table"], finding["kind"], finding["resolution"]) for finding in cluster.list_findings())
        if findings != EXPECTED_FINDINGS:
            raise VerdictError(f"{label}, expected the findings {EXPECTED_FINDINGS}, got {findings}")
    poll_until(lambda: assert_no_verified_wait(cluster, tables[1:]) or len(cluster.list_findings()) >= 3, deadline - time.monotonic())
    assert_findings(f"{DETECTION_SECONDS} s after the damage")
    for name in ("s1", "c0", "s0"):
        cluster.stop_nodes(name, is_crash=True)
        cluster.start_nodes(name)
        poll_until(lambda: assert_no_verified_wait(cluster, tables[1:]), 12)
        assert_findings(f"after the crash of {name}")


@register_case(replaced_subscriber_while_agent_is_down={"stops_agent": True})
def check_replaced_subscriber(case, stops_agent=False):
    """L2: a subscriber is replaced by its backup from before a repair. Its watermark is as high as before."""
    cluster = create_replicas(case, "CREATE TABLE items (id int PRIMARY KEY, title text)", build_rows("items"))
    cluster.start_cluster()
    subscriber, backup_directory = case.copy, case.directory / "backup"
    subscriber.execute_sql("DELETE FROM items WHERE id = 7")
    subscriber.stop_server()
    run_command("cp", "-a", subscriber.data_directory, backup_directory)
    subscriber.start_server()
    subscriber.execute_sql("INSERT INTO items VALUES (7, 'title 7')")
    if not cluster.call_api("m0", "wait/head?timeout_seconds=60", timeout_seconds=70)[1]["verified"]:
        raise VerdictError(f"expected a verified wait after the repair, got {cluster.describe_verdicts()}")
    if stops_agent:
        cluster.stop_nodes("c0")
    subscriber.stop_server(signal.SIGQUIT)
    shutil.rmtree(subscriber.data_directory)
    backup_directory.rename(subscriber.data_directory)
    subscriber.start_server()
    if stops_agent:
        cluster.start_nodes("c0")
    if not poll_until(lambda: assert_no_verified_wait(cluster, ["items"]) or cluster.list_statuses() == {"MISSING"}, DETECTION_SECONDS):
        raise VerdictError(f"expected MISSING after the replacement, got {cluster.describe_verdicts()}")
