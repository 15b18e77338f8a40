#!/usr/bin/env bash
# Runs a command, as the user "nobody" if the caller is root: database servers refuse to run as root.
# That user must be able to read the checkout, and to write to the server's data directory.
set -euo pipefail

if ((EUID != 0)); then
  exec "$@"
fi
exec setpriv --reuid=nobody --regid="$(id -g nobody)" --clear-groups "$@"
