#!/usr/bin/env bash
# Builds the tarball for Linux, and prints its path. See docs/deployment.md.
set -euo pipefail
cd "$(dirname "$0")/.."

# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
select_jdk

./mvnw --batch-mode --quiet --threads 1C -DskipTests --projects distribution --also-make \
  clean package >&2
ls distribution/target/catchup-*.tar.gz
