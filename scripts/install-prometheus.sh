#!/usr/bin/env bash
# Unpacks Debian's Prometheus, promtool and Alertmanager into .cache/servers/prometheus.
# Installing the packages would start both servers on every interface.
set -euo pipefail

prefix=$(cd "$(dirname "$0")/.." && pwd)/.cache/servers/prometheus
# The marker is written last, so an interrupted installation is repeated.
marker=$prefix/.installed
[[ -e $marker ]] && exit 0
if ! command -v apt-get >/dev/null; then
  echo "catchup: the alerting tests need apt-get. Without it, put prometheus, promtool and" >&2
  echo "prometheus-alertmanager into $prefix/usr/bin, and create the file $marker." >&2
  exit 1
fi

echo "Installing Prometheus and Alertmanager into $prefix" >&2
download_directory=$(mktemp -d)
trap 'rm -rf "$download_directory"' EXIT
mkdir -p "$prefix" "$download_directory/lists/partial"
cd "$download_directory"
# Private package lists, because only root may update those of the system.
apt_options=(--quiet=2 -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
apt_options+=(-o "APT::Sandbox::User=$(id -un)")
apt-get "${apt_options[@]}" update
# Newer releases have promtool in a package of its own.
apt-get "${apt_options[@]}" download '~n^prometheus$|~n^prometheus-alertmanager$|~n^promtool$'
for package_file in ./*.deb; do
  dpkg-deb --extract "$package_file" "$prefix"
done

# Debian's build of Alertmanager reads its default templates from this path only.
template_directory=/usr/share/prometheus/alertmanager
if [[ ! -e $template_directory/default.tmpl ]] &&
  ! install -D -m 644 -t "$template_directory" "$prefix$template_directory"/*.tmpl; then
  echo "catchup: Alertmanager needs its templates. Run this, and then this script again:" >&2
  echo "  sudo install -D -m 644 -t $template_directory $prefix$template_directory/*.tmpl" >&2
  exit 1
fi
touch "$marker"
