# shellcheck shell=bash
# Sourced by the launchers and the test scripts. Written for Bash 3.2, which macOS ships.

readonly MIN_JDK_VERSION=25

# Prints the directories that may hold a JDK, most preferred first.
list_jdk_candidates() {
  local compiler
  echo "${JAVA_HOME:-}"
  type -aP javac | while IFS= read -r compiler; do
    compiler=$(readlink -f "$compiler")
    echo "${compiler%/bin/javac}"
  done
  printf '%s\n' \
    /usr/lib/jvm/* \
    "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/* \
    "${HOME:-}"/.jdks/* \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home
  if [[ -x /usr/libexec/java_home ]]; then
    /usr/libexec/java_home --version "$MIN_JDK_VERSION+" 2>/dev/null
  fi
}

# Reads the version from the release file, because starting a JVM would delay every command.
is_supported_jdk() {
  local version_pattern='JAVA_VERSION="([0-9]+)'
  [[ -x $1/bin/javac && -r $1/release && $(<"$1/release") =~ $version_pattern ]] &&
    ((BASH_REMATCH[1] >= MIN_JDK_VERSION))
}

# Exports JAVA_HOME, or explains how to install a JDK and fails.
select_jdk() {
  local candidate
  while IFS= read -r candidate; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done <<<"$(list_jdk_candidates)"
  cat >&2 <<MESSAGE
catchup: no JDK $MIN_JDK_VERSION or later was found. Install one in any of these ways:
  Debian, Ubuntu  sudo apt-get install openjdk-$MIN_JDK_VERSION-jdk-headless  (where the release has it)
  macOS           brew install --cask temurin@$MIN_JDK_VERSION
  any system      download Temurin $MIN_JDK_VERSION from https://adoptium.net and set JAVA_HOME to it
MESSAGE
  return 1
}
