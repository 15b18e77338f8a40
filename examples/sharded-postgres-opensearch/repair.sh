#!/usr/bin/env bash
# Repairs the index: sends each row that catchup names through its server's indexer again, and deletes
# the documents whose row no longer exists.
#
# Usage: repair.sh INDEX_URL DATABASE...   (a psql connection string for each server; needs catchup, curl,
#                                           jq and psql on PATH)
set -euo pipefail

# The export fails if it is incomplete, which ends the script before it changes anything.
keys=$(catchup findings export --view search)

# The deletes come first, so that the updates below restore a row that was inserted meanwhile.
jq --raw-output 'select(.kind == "unexpected") | .key | @uri' <<<"$keys" | while read -r id; do
  curl --silent --show-error --fail --request DELETE "$1/_doc/doc-$id" >/dev/null
done

# Each server updates the rows of the shards that it has. An update that changes nothing is logged too.
rows=$(jq --slurp --compact-output 'map({shard, id: .key_columns.id})' <<<"$keys")
for database in "${@:2}"; do
  psql -Xq -v ON_ERROR_STOP=1 -v rows="$rows" "$database" <<'SQL'
SELECT format('UPDATE shard_%s.documents SET revision = revision WHERE id = ANY (%L)', shard, array_agg(id))
FROM jsonb_to_recordset(:'rows') named(shard int, id bigint)
WHERE to_regnamespace('shard_' || shard) IS NOT NULL GROUP BY shard \gexec
SQL
done
