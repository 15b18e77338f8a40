"""A sink that has applied a moved key's records, and whose consumer group has yet to commit them."""
from harness.kafka import build_rows, register_kafka_case
from harness.stores import sleep_seconds


@register_kafka_case(control={"partition": 0})
def check_lag_after_applied_move(case, partition=1):
    """topics-r10-5: the sink applies an insert of partition 0, and 2 s later the key's tombstone of `partition`. It commits neither."""
    case.create_topic(2)
    case.create_sink()
    case.replicate_rows(build_rows(1, 50))
    case.audit_sink(watermark="contiguous")
    case.assert_baseline()
    case.produce_records(build_rows(60, 60), partition=0)
    case.apply_rows(build_rows(60, 60))
    sleep_seconds(2)
    case.produce_records({60: None}, partition=partition)
    case.apply_rows({60: None})
    case.assert_status_absent("LAGGING", 15)
