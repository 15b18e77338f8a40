#!/usr/bin/env bash
# Builds the example plugin, runs the contract suite on it, and has catchup load it.
# Usage: run.sh [--check]   (both do the same)
set -euo pipefail
cd "$(dirname "$0")/../.."

# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
select_jdk

# catchup's jars are installed into .cache; the user's Maven repository is only read.
run_maven() {
  ./mvnw --batch-mode --quiet -Dmaven.repo.local="$PWD/.cache/plugin-repository" \
    -Dmaven.repo.local.tail="$HOME/.m2/repository" "$@"
}

scripts/build.sh cli
run_maven --projects connectors/contract --also-make -DskipTests install
run_maven --file examples/plugin/pom.xml verify
CATCHUP_CLASSPATH=examples/plugin/target/json-files-plugin-1.jar \
  ./catchup check-config --config examples/plugin/catchup.yaml
