#!/usr/bin/env bash
# Copies the changed rows of one server's shards to an index, and knows nothing of catchup. Like many
# indexers, it reads each row's current version, and ignores a document that the index rejects.
#
# Usage: indexer.sh DATABASE INDEX_URL   (a psql connection string; needs curl and psql on PATH)
set -euo pipefail

readonly database=$1 index_url=$2

run_query() {
  psql -XAtq -v ON_ERROR_STOP=1 -v position="${position:-}" "$database" <<<"$1"
}

# Arguments: a query of document IDs.
index_documents() {
  local actions
  actions=$(run_query "
    SELECT CASE WHEN documents.id IS NULL THEN json_build_object('delete', target)::text
      ELSE json_build_object('index', target) || E'\n' || to_json(documents) END
    FROM ($1) changed(id) LEFT JOIN all_documents documents USING (id),
      json_build_object('_id', 'doc-' || changed.id) target")
  [[ -z $actions ]] || curl --silent --show-error --fail --noproxy '*' --output /dev/null \
    --header 'Content-Type: application/x-ndjson' --data-binary @- "$index_url/_bulk" <<<"$actions"
}

run_query "SELECT pg_create_logical_replication_slot('indexer', 'test_decoding')" >/dev/null
index_documents 'SELECT id FROM all_documents'
echo "Indexed the existing rows."
while sleep 0.2; do
  position=$(run_query 'SELECT pg_current_wal_flush_lsn()')
  index_documents "SELECT DISTINCT substring(data FROM ' id\[bigint]:(\d+)')::bigint
    FROM pg_logical_slot_peek_changes('indexer', :'position', NULL) WHERE data LIKE 'table %'"
  run_query "SELECT pg_replication_slot_advance('indexer', :'position')" >/dev/null
done
