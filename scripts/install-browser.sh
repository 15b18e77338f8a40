#!/usr/bin/env bash
# Makes sure that chromium and chromedriver, which the web UI's tests drive, are on PATH.
set -euo pipefail

command -v chromium >/dev/null && command -v chromedriver >/dev/null && exit 0
if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
  echo "catchup: the web UI's tests need chromium and chromedriver on PATH." >&2
  echo "On Debian: sudo apt-get install chromium chromium-driver" >&2
  exit 1
fi
apt-get update --quiet=2
DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet=2 --no-install-recommends \
  chromium chromium-driver >/dev/null
