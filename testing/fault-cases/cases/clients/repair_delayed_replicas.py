"""`repair` of a MySQL replica with SOURCE_DELAY."""
from harness.monitors import CURRENT_LAUNCHER, poll_until
from harness.mysql import MySqlCluster, start_replica_set
from harness.nodes import register_case
from harness.stores import VerdictError
from steps.subscribers import start_mysql_load


@register_case(control={"delay_seconds": 10})
def check_repair_delayed_replica(case, delay_seconds=35):
    """clients-r10-8: a lost row that nobody writes is repaired in a replica whose delay is below --timeout."""
    source, copy = start_replica_set(case)
    cluster = MySqlCluster(case, [source], copy)
    copy.execute_sql("DELETE FROM shop.items WHERE id = 1")
    if not poll_until(lambda: cluster.list_statuses() == {"MISSING"}, 60):
        raise VerdictError(f"expected MISSING, got {cluster.describe_verdicts()}")
    copy.execute_sql(f"STOP REPLICA; CHANGE REPLICATION SOURCE TO SOURCE_DELAY = {delay_seconds}; START REPLICA")
    start_mysql_load(case, source, "UPDATE shop.items SET title = uuid() WHERE id = 50; DO SLEEP(0.1);")
    code = case.start_process("repair", CURRENT_LAUNCHER, *cluster.build_repair_arguments(), env=case.build_environment()).wait(400)
    if code or copy.execute_sql("SELECT count(*) FROM shop.items WHERE id = 1") != "1":
        raise VerdictError(f"expected exit code 0 and the row, got {code}: {(case.directory / 'repair.log').read_text()[-250:]}")
