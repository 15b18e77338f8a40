#!/usr/bin/env bash
# Repairs the subscriber: replaces each row that catchup names by the primary's, or deletes it.
# If a row is written during the repair, it may stay wrong; run the script again.
#
# Usage: repair.sh PRIMARY SUBSCRIBER   (psql connection strings; needs catchup, jq and psql on PATH)
set -euo pipefail

# The export fails if it is incomplete, which ends the script before it changes anything.
ids=$(catchup findings export --view subscriber | jq --slurp --compact-output 'map(.key_columns.id)')

{
  echo "SELECT jsonb_array_elements_text(:'ids')::bigint AS id INTO TEMPORARY repaired_ids;"
  echo 'DELETE FROM orders USING repaired_ids WHERE orders.id = repaired_ids.id;'
  echo 'COPY orders FROM STDIN;'
  psql -Xq -v ON_ERROR_STOP=1 -v ids="$ids" "$1" <<<"COPY (SELECT * FROM orders
    WHERE id IN (SELECT jsonb_array_elements_text(:'ids')::bigint)) TO STDOUT"
  # This is not reached if the primary fails, so the transaction is rolled back.
  printf '%s\n' '\.' 'COMMIT;'
} | psql -Xq -v ON_ERROR_STOP=1 -v ids="$ids" -c BEGIN -f - "$2"
