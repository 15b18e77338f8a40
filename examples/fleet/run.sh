#!/usr/bin/env bash
# Writes an inventory for catchup.yaml, as a deployment tool would, and has catchup check both. It starts no server.
#
# Usage: run.sh           prints the inventory's first lines too
#        run.sh --check   exits with 0 only if every view-shard has an agent
set -euo pipefail

readonly SERVER_COUNT=100 SERVER_SHARD_COUNT=40

# Arguments: the attributes of an item, in which @ stands for the server's number.
print_items() {
  local server first_shard
  for ((server = 0; server < SERVER_COUNT; server++)); do
    first_shard=$((server * SERVER_SHARD_COUNT))
    echo "  - {${1//@/$server}, shards: $first_shard-$((first_shard + SERVER_SHARD_COUNT - 1)), hosts: [pg-$server-a, pg-$server-b]}"
  done
}

print_inventory() {
  echo databases: && print_items 'name: pg-@'
  echo standbys: && print_items 'host: pg-@-b'
  echo subscribers: && print_items 'host: subscriber-@'
  echo tables: && print_items 'host: listing-@, view: listing' && print_items 'host: permissions-@, view: permissions'
  echo indexes: && print_items 'host: search-@'
  echo auditors: && seq -f '  - {host: auditor-%g}' "$SERVER_COUNT"
  echo monitors: && seq -f '  - {host: monitor-%g}' 5
}

example_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$example_directory/catchup.yaml" "$work_directory"
print_inventory >"$work_directory/inventory.yaml"
[[ ${1:-} == --check ]] || head -n 3 "$work_directory/inventory.yaml"

summary=$(PGPASSWORD=unused "$example_directory/../../catchup" check-config --config "$work_directory/catchup.yaml")
echo "$summary"
[[ $summary == *"4,000 shards, 5 views, 20,000 view-shards, 5 monitors, 600 agents." ]]
