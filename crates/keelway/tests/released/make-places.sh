#!/usr/bin/env bash
# Usage: make-places.sh VERSION. Packs a backup, two cursor files and a group, as the `keelway` on the path writes them.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/$1-places.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
keelway dev --detach --nodes 1
keelway ns create house
keelway ns create lot --app house
keelway write lot early
for place in "lot --cursor place" "--app house --cursor places" "--app house --group mail"; do
    keelway pipe $place --exec true
done
keelway write lot late
keelway node backup backup.kwb --config home/dev/node1/node.toml
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home place places backup.kwb
rm -r "$PWD"
