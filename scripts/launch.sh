# shellcheck shell=bash
# Sourced by ./catchup and by the tarball's bin/catchup. Written for Bash 3.2, which macOS ships.

# 1 and 2 mean "lagging" and "missing", so no failure of a launcher may exit with them.
readonly ERROR_EXIT_CODE=3

# shellcheck source=scripts/jdk.sh
source "$(dirname "${BASH_SOURCE[0]}")/jdk.sh"
select_jdk || exit $ERROR_EXIT_CODE

# The JVM options that precede CATCHUP_JAVA_OPTIONS, which may override them.
java_options=()
# The JVM ignores TMPDIR.
[[ -z ${TMPDIR:-} ]] || java_options+=("-Djava.io.tmpdir=$TMPDIR")

# Usage: exec_java OPTIONS_FILE CLASS_PATH MAIN_CLASS ARGUMENT...
exec_java() {
  local options_file=$1 class_path=$2
  shift 2
  # CATCHUP_JAVA_OPTIONS is split at whitespace, without file name expansion.
  set -f
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" "@$options_file" ${java_options[@]+"${java_options[@]}"} \
    ${CATCHUP_JAVA_OPTIONS:-} -cp "$class_path${CATCHUP_CLASSPATH:+:$CATCHUP_CLASSPATH}" "$@"
}

# Usage: exec_client OPTIONS_FILE LIBRARY_DIRECTORY MAIN_CLASS ARGUMENT...
# Lists only the jars that a client needs, because the JVM opens each one to look for services.
exec_client() {
  local class_path='' jar
  for jar in "$2"/{dev.catchup.catchup-{cli,config,spi}-,info.picocli.,tools.jackson.}*.jar \
    "$2"/com.fasterxml.jackson.core.jackson-annotations-*.jar; do
    class_path+=${class_path:+:}$jar
  done
  # A client is short-lived. The JVM would report an unusable cache on standard output.
  java_options+=(-XX:TieredStopAtLevel=1 -Xlog:disable)
  exec_java "$1" "$class_path" "${@:3}"
}

# Usage: cache_client_classes OPTIONS_FILE LIBRARY_DIRECTORY
cache_client_classes() (
  java_options+=("-XX:AOTCacheOutput=$2/client.aot")
  CATCHUP_CLASSPATH='' exec_client "$1" "$2" dev.catchup.cli.ClientTraining
)

# Usage: cache_node_classes OPTIONS_FILE LIBRARY_DIRECTORY
cache_node_classes() (
  directory=$(mktemp -d) || exit
  trap 'rm -rf "$directory"' EXIT
  # The method profiles of an idle cluster would mislead the compiler.
  java_options+=("-XX:AOTCacheOutput=$2/node.aot" "-Djava.io.tmpdir=$directory" -XX:+UseCompressedOops
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining)
  # Another program can take a port between its selection and the start of its node.
  for _ in 1 2 3; do
    (CATCHUP_CLASSPATH='' exec_java "$1" "$2/*" dev.catchup.cli.NodeTraining) >"$directory/log" 2>&1 && exit
  done
  grep -v '\[aot\]' "$directory/log" | tail -n 20 >&2
  exit 1
)

# Usage: exec_product OPTIONS_FILE LIBRARY_DIRECTORY ARGUMENT...
exec_product() {
  local cache_file=$2/client.aot
  if [[ ${3:-} =~ ^(run|agent|monitor)$ ]]; then
    # From 128 GB of memory on, the default heap would need 64-bit references, and so another cache.
    java_options+=(-XX:+UseCompressedOops)
    # G1 sizes the heap so that 60% of it is live, and would then mark it continuously.
    java_options+=(-XX:InitiatingHeapOccupancyPercent=70 -XX:-G1UseAdaptiveIHOP)
    [[ ! -r $2/node.aot ]] || java_options+=("-XX:AOTCache=$2/node.aot")
  fi
  case "${3:-}" in
    status | incidents | nodes | explain | wait | findings | throttle | backup)
      # Without the file, this option would disable the JDK's own class archive too.
      [[ ! -r $cache_file ]] || java_options+=("-XX:AOTCache=$cache_file")
      exec_client "$1" "$2" dev.catchup.cli.Main "${@:3}"
      ;;
    cache-classes)
      if [[ ! -w $2 ]]; then
        echo "catchup: cannot write $cache_file; run this command as the owner of $2" >&2
        exit $ERROR_EXIT_CODE
      fi
      { cache_client_classes "$1" "$2" && cache_node_classes "$1" "$2"; } || exit $ERROR_EXIT_CODE
      exit
      ;;
    run | agent)
      # G1 would double the heap whenever pauses take over 1% of the time. A capped young
      # generation gains nothing from that, and the memory stays resident.
      java_options+=(-XX:GCTimeRatio=1 -XX:G1HeapRegionSize=4m -XX:+UnlockExperimentalVMOptions
        -XX:G1ExpandByPercentOfAvailable=0)
      # G1 would shrink the heap until each Kafka fetch starts a marking cycle. Unlike -Xms, this
      # lower bound is compatible with any -Xmx.
      java_options+=(-XX:NewSize=128m)
      # glibc would raise this to 32 MiB, and keep up to 64 MiB of freed index tables per thread.
      export MALLOC_MMAP_THRESHOLD_=${MALLOC_MMAP_THRESHOLD_:-1048576}
      # glibc keeps smaller blocks, such as the compiler's and RocksDB's, until it is asked to trim.
      [[ $OSTYPE != linux-gnu* ]] || java_options+=(-XX:TrimNativeHeapInterval=5000)
      ;;
    monitor)
      # It decodes no foreign files, and its executors would hide the error from FatalErrorHandler.
      java_options+=(-XX:+ExitOnOutOfMemoryError)
      # Its time goes to long paths through libraries, on which C1's profiling code is twice as slow.
      # So C2 starts at the JVM's default counts, and inlines less; see journal/monitor-cost.md.
      java_options+=(-XX:Tier4InvocationThreshold=5000 -XX:Tier4CompileThreshold=15000
        -XX:FreqInlineSize=100 -XX:MaxInlineLevel=9 -XX:InlineSmallCode=1000)
      # G1 would shrink the young generation until it collects several times a second.
      java_options+=(-XX:NewSize=192m)
      # Its lookups are spread over the whole heap, so with small pages each also misses the TLB.
      ! grep -qsE '\[(always|madvise)]' /sys/kernel/mm/transparent_hugepage/enabled ||
        java_options+=(-XX:+UseTransparentHugePages)
      ;;
    # It needs throughput, and no short pauses.
    verify | repair) java_options+=(-XX:-UseG1GC -XX:+UseParallelGC -Xmn128m) ;;
    *) java_options+=(-XX:TieredStopAtLevel=1) ;;
  esac
  exec_java "$1" "$2/*" dev.catchup.cli.Main "${@:3}"
}
