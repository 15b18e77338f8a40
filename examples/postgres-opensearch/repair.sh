#!/usr/bin/env bash
# Repairs the index: sends each row that catchup names through the pipeline again, and deletes the
# documents whose row no longer exists.
#
# Usage: repair.sh DATABASE INDEX_URL   (a psql connection string; needs catchup, curl, jq and psql on PATH)
set -euo pipefail

# The export fails if it is incomplete, which ends the script before it changes anything.
keys=$(catchup findings export --view search)

# The deletes come first, so that the update below restores a row that was inserted meanwhile.
jq --raw-output 'select(.kind == "unexpected") | .key | @uri' <<<"$keys" | while read -r id; do
  curl --silent --show-error --fail --request DELETE "$2/_doc/$id" >/dev/null
done

# An update that changes nothing still makes Debezium send the whole row.
psql -Xq -v ON_ERROR_STOP=1 -v ids="$(jq --slurp --compact-output 'map(.key_columns.id)' <<<"$keys")" "$1" \
  <<<"UPDATE orders SET amount = amount WHERE id IN (SELECT jsonb_array_elements_text(:'ids')::bigint)"
