#!/usr/bin/env bash
# Usage: simulate.sh SEED_COUNT [FIRST_SEED]   runs seeds on all processors
#        simulate.sh --trace SEED              prints every event of one seed
# See docs/development/simulation.md. CATCHUP_JAVA_OPTIONS adds JVM options.
set -euo pipefail
cd "$(dirname "$0")/.."

# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
select_jdk

scripts/build.sh testing/simulation
read -r -a java_options <<<"${CATCHUP_JAVA_OPTIONS:-}"
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -XX:+UseParallelGC -Xmx2g -Xmn512m "${java_options[@]}" \
  -cp "${CATCHUP_CLASS_PATH_PREFIX:-}testing/simulation/target/lib/*" \
  dev.catchup.simulation.Main "$@"
