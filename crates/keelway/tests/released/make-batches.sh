#!/usr/bin/env bash
# Usage: make-batches.sh VERSION. Packs an app with atomic batches, gathered writes, withdrawals and an archive, as the
# `keelway` on the path writes them.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/$1-batches.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
keelway dev --detach --nodes 1
for key in alice bob heir; do keelway key new $key; done
keelway ns create house --recovery heir
keelway ns create lot --app house
keelway ns set lot --batches --withdrawals
keelway app grant house alice bob
keelway app withdraw house alice
seq 10 | keelway write lot --batch --id ten --key bob
seq 2000 | keelway write lot --lines --key bob >/dev/null
keelway read lot --json >entries.json
keelway archive lot --to archive
keelway node backup backup.kwb --config home/dev/node1/node.toml
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home entries.json archive backup.kwb
rm -r "$PWD"
