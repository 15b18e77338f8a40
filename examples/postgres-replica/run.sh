#!/usr/bin/env bash
# Starts a PostgreSQL primary under write load, a logical subscriber, a physical standby and catchup.
# Delays both copies, then damages the subscriber, and shows the verdicts.
#
# Usage: run.sh           keeps running at http://127.0.0.1:7420 until Ctrl-C
#        run.sh --check   uses free ports, and exits with 0 only if every verdict was right
set -euo pipefail

readonly TIMEOUT_SECONDS=60
readonly ROW_COUNT=100000

if (($# > 1)) || [[ ${1:---check} != --check ]]; then
  echo "Usage: $0 [--check]" >&2
  exit 2
fi
mode=${1:-}
project_directory=$(cd "$(dirname "$0")/../.." && pwd)
program_directory=$project_directory/.cache/servers/postgresql/bin
process_ids=()

run_server_program() {
  "$project_directory/scripts/run-unprivileged.sh" "$program_directory/$1" "${@:2}" >/dev/null
}

# Arguments: the name of the data directory, the port.
start_server() {
  run_server_program pg_ctl start -D "$1" -l "$1.log" -o "-p $2 -c listen_addresses=127.0.0.1 \
    -c unix_socket_directories= -c wal_level=logical -c hot_standby_feedback=on -c fsync=off"
}

# Arguments: the port, one or more statements.
execute_sql() {
  "$program_directory/psql" -XAtq -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$1" -U postgres <<<"$2" >/dev/null
}

query_monitor() {
  "$project_directory/catchup" "$@" --url "http://127.0.0.1:$http_port"
}

stop_everything() {
  local exit_code=$? name
  if ((${#process_ids[@]} > 0)); then
    kill "${process_ids[@]}" 2>/dev/null || true
    wait
  fi
  for name in subscriber standby primary; do
    [[ ! -e $name/postmaster.pid ]] || run_server_program pg_ctl stop -D "$name" -m immediate
  done
  ((exit_code == 0 || exit_code == 130)) || tail -n 10 ./*.log >&2
  rm -rf "$work_directory"
}

# Arguments: a description, then a command that is retried until it succeeds.
wait_until() {
  local start_seconds=$SECONDS
  until "${@:2}"; do
    if ((SECONDS - start_seconds >= TIMEOUT_SECONDS)); then
      query_monitor status || true
      echo "FAILED: not within $TIMEOUT_SECONDS s: $1" >&2
      exit 1
    fi
    sleep 0.5
  done
  echo "After $((SECONDS - start_seconds)) s: $1"
}

# Arguments: the view, the status.
has_status() {
  [[ $(query_monitor status --json --view "$1" 2>/dev/null | tr -d ' ') == *"\"status\":\"$2\""* ]]
}

# Arguments: pairs of a finding's kind and key, as KIND:KEY.
has_findings() {
  local findings expected pattern
  findings=$(query_monitor findings list --json --view subscriber | tr -d ' \n')
  for expected in "$@"; do
    pattern="\"kind\":\"${expected%:*}\"[^}]*\"first_key\":\"${expected#*:}\""
    [[ $findings =~ $pattern ]] || return 1
  done
}

# Arguments: the view, the number of findings that it has ever had.
assert_finding_count() {
  local findings
  findings=$(query_monitor findings list --json --state all --view "$1")
  if (($(grep -o '"kind"' <<<"$findings" | wc -l) != $2)); then
    echo "FAILED: expected $2 findings in view $1: $findings" >&2
    exit 1
  fi
}

start_databases() {
  local table='CREATE TABLE orders (id bigint PRIMARY KEY, amount numeric, updated_at timestamptz);
    CREATE PUBLICATION orders FOR TABLE orders;'
  run_server_program initdb -D primary -U postgres -A trust -E UTF8 --no-locale -N
  run_server_program initdb -D subscriber -U postgres -A trust -E UTF8 --no-locale -N
  start_server primary "$primary_port"
  start_server subscriber "$subscriber_port"
  execute_sql "$primary_port" "$table
    INSERT INTO orders SELECT i, i / 100.0, now() FROM generate_series(1, $ROW_COUNT) i"
  execute_sql "$subscriber_port" "$table SET client_min_messages = warning; CREATE SUBSCRIPTION orders
    CONNECTION 'host=127.0.0.1 port=$primary_port user=postgres' PUBLICATION orders"
  run_server_program pg_basebackup -D standby -h 127.0.0.1 -p "$primary_port" -U postgres -R -N -c fast
  start_server standby "$standby_port"
}

# Leaves the first ten rows to the faults.
start_load() {
  printf '%s\n' "\set id random(11, $ROW_COUNT)" \
    'UPDATE orders SET amount = amount + 1, updated_at = now() WHERE id = :id' >load.sql
  "$program_directory/pgbench" -n -f load.sql -R 500 -T 86400 -h 127.0.0.1 -p "$primary_port" \
    -U postgres postgres >load.log 2>&1 &
  process_ids+=($!)
}

start_catchup() {
  local configuration=$project_directory/examples/postgres-replica/catchup.yaml
  if [[ $mode == --check ]]; then
    {
      echo "monitors: [{name: monitor, http_address: '127.0.0.1:$http_port', raft_address: '127.0.0.1:$raft_port'}]"
      sed '/^copies:/,$d' "$configuration"
      printf '%s\n' agents: '- name: agent' "  address: 127.0.0.1:$agent_port" '  source: true' '  copies:'
      sed '1,/^copies:/d' "$configuration"
    } >catchup.yaml
  else
    http_port=7420
    cp "$configuration" catchup.yaml
  fi
  PRIMARY_URL="jdbc:postgresql://127.0.0.1:$primary_port/postgres?user=postgres" \
    SUBSCRIBER_URL="jdbc:postgresql://127.0.0.1:$subscriber_port/postgres?user=postgres" \
    STANDBY_URL="jdbc:postgresql://127.0.0.1:$standby_port/postgres?user=postgres" \
    "$project_directory/catchup" run --config catchup.yaml >catchup.log 2>&1 &
  process_ids+=($!)
}

wait_for_both_copies() {
  wait_until "the subscriber is $1" has_status subscriber "$1"
  wait_until "the standby is $1" has_status standby "$1"
}

delay_copies() {
  echo "Stopping the subscription and the replay."
  execute_sql "$subscriber_port" 'ALTER SUBSCRIPTION orders DISABLE'
  execute_sql "$standby_port" 'SELECT pg_wal_replay_pause()'
  wait_for_both_copies LAGGING
  echo "Resuming both."
  execute_sql "$subscriber_port" 'ALTER SUBSCRIPTION orders ENABLE'
  execute_sql "$standby_port" 'SELECT pg_wal_replay_resume()'
  wait_for_both_copies CAUGHT_UP
  assert_finding_count subscriber 0
}

damage_subscriber() {
  echo "On the subscriber: skipping the insert of row 0, deleting 1, altering 2, and keeping the deleted 3."
  execute_sql "$subscriber_port" "
    CREATE FUNCTION skip_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skip_change BEFORE INSERT OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION skip_change();
    ALTER TABLE orders ENABLE REPLICA TRIGGER skip_change;
    DELETE FROM orders WHERE id = 1;
    UPDATE orders SET amount = 0 WHERE id = 2"
  execute_sql "$primary_port" 'INSERT INTO orders VALUES (0, 1, now()); DELETE FROM orders WHERE id = 3'
  wait_until "all four rows are named" has_findings absent:0 absent:1 corrupt:2 unexpected:3
  assert_finding_count subscriber 4
  assert_finding_count standby 0
  query_monitor status || true
}

# shellcheck source=scripts/jdk.sh
source "$project_directory/scripts/jdk.sh"
select_jdk
"$project_directory/scripts/install-servers.sh" postgresql
"$project_directory/scripts/build.sh" cli
read -r primary_port subscriber_port standby_port http_port raft_port agent_port \
  < <("$JAVA_HOME/bin/java" "$project_directory/scripts/FindFreePorts.java" 6)

work_directory=$(mktemp -d)
((EUID != 0)) || chown nobody "$work_directory"
cd "$work_directory"
trap stop_everything EXIT
trap 'exit 130' INT TERM

start_databases
start_load
start_catchup
wait_for_both_copies CAUGHT_UP
delay_copies
damage_subscriber
if [[ $mode != --check ]]; then
  echo "Ports: primary $primary_port, subscriber $subscriber_port, standby $standby_port (user postgres)."
  echo "Try ./catchup status in another terminal. Ctrl-C stops everything."
  wait
fi
