"""Copies without a watermark that hold versions which the source agent's history has dropped."""
from harness.case_cluster import build_view, register_cluster_case
from harness.nodes import DETECTION_SECONDS
from harness.stores import VerdictError
from steps.small_clusters import SmallCluster

KEY_COUNT = 2000


@register_cluster_case("kafka", cluster_class=SmallCluster, source_agent_count=1, views={"replica": build_view(None)}, control={"replays": False})
def check_replay_from_before_history(cluster, replays=True):
    """K21: the applier replays the first version of each key, which the history has dropped, and stalls. Another row is then corrupted."""
    def write_all_keys():
        for first_number in range(10, KEY_COUNT + 10, 100):
            cluster.write_rows({f"s0-{number}": cluster.create_row() for number in range(first_number, first_number + 100)})

    def is_verified_through(position):
        return all(verdict["verified_position"] == position for verdict in cluster.get_verdicts() or [{"verified_position": None}])

    cluster.start_all(10, views={"replica": {"gap_timeout": "5s", "projection": {"fields": {"version": "integer", "state": "string"}}}},
                      audit={"history_retention": "5s"})
    applier = cluster.appliers["replica"]
    applier.batch_size = 1000
    write_all_keys()
    write_all_keys()
    cluster.wait_until("the copy is verified", lambda: is_verified_through(2 * KEY_COUNT + 9))
    cluster.sleep_seconds(40)  # The history keeps gap_timeout and 15 s more.
    if replays:
        applier.commit_rows({key: row for _, rows, _ in cluster.logs[0][10:KEY_COUNT + 10] for key, row in rows.items()})
    if cluster.poll_until(cluster.list_findings, 15):
        raise VerdictError(f"expected no finding, got {cluster.describe_verdicts()}")
    applier.commit_rows({"s0-3": cluster.create_row()})
    if not cluster.poll_until(lambda: [finding["first_key"] for finding in cluster.list_findings()] == ["s0-3"], DETECTION_SECONDS):
        raise VerdictError(f"expected only a finding of s0-3, got {cluster.describe_verdicts()}")
    with applier.lock:
        applier.commit_rows(dict(applier.expected_rows))
    cluster.wait_for_status("CAUGHT_UP")
