"""Counts that are written in the transaction of their rows, with a watermark from before its commit."""
from harness.monitors import poll_until
from harness.nodes import register_case
from harness.stores import VerdictError, sleep_seconds
from steps.named_replicas import JoinedSink

SCHEMA = """CREATE TABLE folders (id int PRIMARY KEY, name text); INSERT INTO folders VALUES (1, 'inbox'), (2, 'archive');
CREATE TABLE documents (id serial PRIMARY KEY, folder_id int); INSERT INTO documents (folder_id) SELECT 1 + i % 2 FROM generate_series(1, 20) i"""
PROJECTION = {"table": "folders", "fields": {"name": "string"},
              "joins": {"documents": {"match": {"folder_id": "id"}, "fields": {"document_count": {"type": "integer", "aggregate": "count"}}}}}
QUERY = "SELECT id, name, (SELECT count(*) FROM documents WHERE folder_id = folders.id) AS document_count FROM folders"
INSERT = "INSERT INTO documents (folder_id) VALUES (1); UPDATE sink.search SET document_count = document_count + 1 WHERE id = 1;"
STORE_WATERMARK = "UPDATE sink.progress SET position = pg_current_wal_lsn();"


def start_inserts(case, stores_watermark_after_commit, rate):
    script = f"BEGIN; {INSERT} COMMIT; {STORE_WATERMARK}" if stores_watermark_after_commit else f"BEGIN; {INSERT} {STORE_WATERMARK} COMMIT;"
    return case.source.start_load(script, rate)


@register_case(control={"stores_watermark_after_commit": True})
def check_low_count_one_row_ahead(case, stores_watermark_after_commit=False):
    """counts-r10-2: a count is one too low, and has a finding. Its group then gets rows, each of which is counted before the watermark passes it."""
    cluster = JoinedSink(case, SCHEMA, PROJECTION, QUERY)
    cluster.start_cluster()
    cluster.skip_change("INSERT INTO documents (folder_id) VALUES (1)")
    cluster.add_first_note()
    load = start_inserts(case, stores_watermark_after_commit, 2)
    poll_until(lambda: not cluster.list_findings("open"), 35)
    sleep_seconds(3)
    counts = case.source.execute_sql(f"SELECT expected.document_count, search.document_count FROM ({QUERY}) expected JOIN sink.search USING (id) WHERE id = 1")
    is_verified = cluster.call_api("m0", "wait/head?timeout_seconds=5")[1]["verified"]
    case.observations.append(f"under inserts: {cluster.list_statuses()}, the source's and the copy's count {counts}, wait verified: {is_verified}")
    load.terminate()
    with cluster.advance_watermark():
        sleep_seconds(8)
    cluster.assert_note_is_open()


@register_case(control={"stores_watermark_after_commit": True})
def check_exact_count_one_row_ahead(case, stores_watermark_after_commit=False, rate=20):
    """counts-r10-3: a count is exact at every commit. It stays healthy under inserts, and is CAUGHT_UP once they end."""
    cluster = JoinedSink(case, SCHEMA, PROJECTION, QUERY)
    cluster.start_cluster()
    load = start_inserts(case, stores_watermark_after_commit, rate)
    with case.defer_failure():
        if poll_until(lambda: cluster.list_statuses() - {"CAUGHT_UP", "LAGGING"}, 35):
            raise VerdictError(f"under inserts, expected a healthy status, got {cluster.describe_verdicts()}")
    load.terminate()
    if stores_watermark_after_commit:
        cluster.skip_change()
    sleep_seconds(20)
    if cluster.list_statuses() != {"CAUGHT_UP"}:
        raise VerdictError(f"20 s after the last insert, expected CAUGHT_UP, got {cluster.describe_verdicts()}")
