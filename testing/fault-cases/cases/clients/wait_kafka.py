"""`wait --head` with Kafka transactions that await their markers, and with keys that move between partitions."""
import threading

from harness.kafka import build_rows, register_kafka_case
from harness.stores import VerdictError
from steps.topic_pipelines import Pipeline


def is_wait_verified(case, table):
    return case.query_api(f"wait/head?table={table}&timeout_seconds=2")["verified"]


@register_kafka_case(control={"blocks_marker": False})
def check_wait_before_commit_marker(case, blocks_marker=True):
    """record-r10-3: a transaction's commit is acknowledged, but its coordinator cannot write the marker. The sink lacks the record."""
    pipeline = Pipeline(case, broker_count=2)
    for broker_id in (1, 2):
        pipeline.create_topic(f"orders_{broker_id}", replicas=(broker_id,))
    pipeline.start_audit()
    case.assert_baseline()
    # The commit returns only if the blocked broker is not the one that the producer needs as its coordinator.
    for broker_id in (1, 2):
        table, proxy = f"orders_{broker_id}", pipeline.kafka.replication_proxies[broker_id]
        pipeline.run_kafka("begin-transaction", table, transactional_id="writer")
        pipeline.produce_rows(table, build_rows(21, 21), transactional_id="writer")
        proxy.set_blocked(blocks_marker)
        commit = threading.Thread(target=pipeline.run_kafka, args=("commit-transaction", table), kwargs={"transactional_id": "writer"})
        commit.start()
        commit.join(5)
        is_acknowledged = not commit.is_alive()
        is_verified = is_acknowledged and is_wait_verified(case, table)
        proxy.set_blocked(False)
        commit.join()
        if is_verified:
            raise VerdictError(f"the wait was verified, but the sink lacks key 21 of {table}, whose commit was acknowledged before the call")
        if is_acknowledged:
            return
    raise RuntimeError("expected one acknowledged commit while a broker was blocked, got none")


@register_kafka_case(control={"partition": 0})
def check_wait_with_moved_tombstone(case, partition=1):
    """record-r10-4: a stopped sink has yet to apply an insert from before the call. The key's tombstone follows in `partition`."""
    pipeline = Pipeline(case)
    pipeline.create_topic("orders", 2)
    pipeline.replicate_rows("orders", build_rows(30, 31), partition=1)
    pipeline.start_audit()
    case.assert_baseline()
    pipeline.produce_rows("orders", build_rows(21, 21))
    deletion = threading.Timer(2, pipeline.produce_rows, ("orders", {21: None}, partition))
    deletion.start()
    is_verified = case.query_api("wait/head?timeout_seconds=12")["verified"]
    deletion.join()
    if is_verified:
        raise VerdictError(f"the wait was verified, but the sink has yet to apply offset 20 of partition 0; {case.describe_positions()}")
