# shellcheck shell=bash
# Sourced by ./catchup and by the tarball's bin/catchup. Written for Bash 3.2, which macOS ships.

# 1 and 2 mean "lagging" and "missing", so no failure of a launcher may exit with them.
readonly ERROR_EXIT_CODE=3

# shellcheck source=scripts/jdk.sh
source "$(dirname "${BASH_SOURCE[0]}")/jdk.sh"
select_jdk || exit $ERROR_EXIT_CODE

# The JVM options that precede CATCHUP_JAVA_OPTIONS, which may override them.
java_options=()

# Usage: exec_java OPTIONS_FILE LIBRARY_DIRECTORY MAIN_CLASS ARGUMENT...
exec_java() {
  local options_file=$1 library_directory=$2
  shift 2
  # CATCHUP_JAVA_OPTIONS is split at whitespace, without file name expansion.
  set -f
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" "@$options_file" ${java_options[@]+"${java_options[@]}"} \
    ${CATCHUP_JAVA_OPTIONS:-} -cp "$library_directory/*${CATCHUP_CLASSPATH:+:$CATCHUP_CLASSPATH}" "$@"
}

# Usage: exec_product OPTIONS_FILE LIBRARY_DIRECTORY ARGUMENT...
exec_product() {
  case "${3:-}" in
    # G1 answers pauses above 1% of the time by doubling the heap, which a capped young generation
    # cannot use and which stays resident. Malloc keeps the index tables that were outgrown.
    run | agent)
      java_options+=(-XX:GCTimeRatio=1 -XX:G1HeapRegionSize=4m -XX:+UnlockExperimentalVMOptions
        -XX:G1ExpandByPercentOfAvailable=0 -XX:TrimNativeHeapInterval=10000)
      ;;
    # It decodes no foreign files, and its executors would hide the error from FatalErrorHandler.
    monitor) java_options+=(-XX:+ExitOnOutOfMemoryError) ;;
    *)
      # A client is short-lived. The JVM would report an unusable archive on standard output.
      java_options+=(-XX:TieredStopAtLevel=1 "-XX:SharedArchiveFile=$2/client.jsa" -Xlog:disable)
      ;;
  esac
  exec_java "$1" "$2" dev.catchup.cli.Main "${@:3}"
}
