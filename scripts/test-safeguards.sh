#!/usr/bin/env bash
# Removes each safeguard in a temporary copy of the tree, and expects SimulationTest to fail with
# the invariant that the first line of its patch names. See docs/simulation.md.
set -euo pipefail
cd "$(dirname "$0")/.."

# shellcheck source=scripts/jdk.sh
source scripts/jdk.sh
select_jdk

copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
tar --create --exclude=./.git --exclude=./.cache --exclude=target --exclude=node_modules . |
  tar --extract --directory "$copy_directory"
cd "$copy_directory"
# A patch without context cannot be reversed reliably, so the index keeps the originals.
git init --quiet
git add --all

run_test() {
  ./mvnw --batch-mode --no-transfer-progress --projects simulation --also-make \
    '-Dtest=SimulationTest#keepsEveryInvariant' test >test.log 2>&1
}

if ! run_test; then
  tail -n 30 test.log
  echo "FAILED: the test fails without any patch"
  exit 1
fi

exit_code=0
for patch_file in simulation/mutations/*.patch; do
  name=$(basename "$patch_file" .patch)
  invariant=$(sed -n '1s/^Violates: //p' "$patch_file")
  git apply --unidiff-zero "$patch_file"
  if ! run_test && violation=$(grep -m 1 -o -E "seed=[0-9]+ millis=[0-9]+ $invariant" test.log); then
    echo "detected $name: $violation"
  else
    grep -E "Tests run:|ERROR" test.log | cut -c 1-200 | head -n 10 || true
    echo "FAILED $name: expected a violation of $invariant"
    exit_code=1
  fi
  git checkout --quiet -- .
done
exit "$exit_code"
