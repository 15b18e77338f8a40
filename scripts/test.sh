#!/usr/bin/env bash
# Runs the linters, every test and the examples. Arguments go to Maven and skip the examples, such
# as: -pl core -am
# The Maven wrapper downloads Maven, the libraries and the Kafka broker; micromamba the other servers.
set -euo pipefail
cd "$(dirname "$0")/.."

# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
select_jdk

scripts/install-servers.sh
scripts/install-browser.sh
scripts/install-prometheus.sh

.cache/servers/ruff/bin/ruff check --no-cache --quiet .
find catchup .ci distribution examples scripts testing -type f \( -name '*.sh' -o -name catchup -o -name run \) \
  -not -path '*/target/*' -exec .cache/servers/shellcheck/bin/shellcheck --external-sources --severity=warning {} +

# The tests of one module can start several servers, so each module gets four cores.
# Unlike getconf, nproc counts only the cores that the CPU affinity allows.
job_count=$((($(nproc) + 3) / 4))

if (($# > 0)); then
  exec ./mvnw --batch-mode --no-transfer-progress --threads "$job_count" -Plint verify "$@"
fi

# catchup's jars are installed into .cache; the user's Maven repository is only read.
run_maven() {
  ./mvnw --batch-mode --no-transfer-progress -Dmaven.repo.local="$PWD/.cache/test-repository" \
    -Dmaven.repo.local.tail="$HOME/.m2/repository" "$@"
}

# Runs one module's tests, and prints their output in one piece: all of it only after a failure.
test_module() {
  local log_file=$1/target/test.log
  if run_maven --projects "$1" test >"$log_file" 2>&1; then
    echo "$1: $(grep -E '^\[[A-Z]+\] Tests run:' "$log_file" | tail -n 1) after $SECONDS s"
  else
    cat "$log_file"
    echo "$1: FAILED"
    return 1
  fi
}
export -f run_maven test_module

# Lists the modules that have tests, those with the most first, since they tend to take longest.
list_modules() {
  local module
  sed -n 's|.*<module>\(.*\)</module>|\1|p' pom.xml | while read -r module; do
    if [[ -d $module/src/test ]]; then
      echo "$(find "$module/src/test" -name '*Test.java' | wc -l) $module"
    fi
  done | sort -rn | cut -d ' ' -f 2
}

# One Maven build would test a module only after all that it depends on. Once they are installed,
# the modules can be tested side by side.
run_maven --threads "$job_count" -Plint install -DskipTests -DskipITs
# shellcheck disable=SC2016
list_modules | xargs -P "$job_count" -n 1 bash -c 'test_module "$0"'

# The scenarios have time limits, so they get the machine to themselves.
run_maven --projects testing/testbed/runner,testing/testbed/end-to-end failsafe:integration-test failsafe:verify

for example in examples/*/run.sh; do
  "$example" --check
done
