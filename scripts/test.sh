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

# The tests of one module can start several servers, so each build thread gets four cores.
# Unlike getconf, nproc counts only the cores that the CPU affinity allows.
thread_count=$((($(nproc) + 3) / 4))
./mvnw --batch-mode --no-transfer-progress --threads "$thread_count" -Plint verify "$@"

if (($# == 0)); then
  for example in examples/*/run.sh; do
    "$example" --check
  done
fi
