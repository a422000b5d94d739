#!/usr/bin/env bash
# Usage: make.sh VERSION. Packs a one-node network's data, as the `keelway` on the path writes it.
# Run it once for each release that changes a format, and never change an older archive.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/$1.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
keelway dev --detach --nodes 1
keelway key new alice && keelway key new bob
keelway ns create auction && keelway grant auction alice bob
keelway write auction first --key alice --id order-1 --receipt receipt
seq 300 | keelway write auction --lines --key bob >/dev/null
keelway revoke auction alice
keelway ns create trimmed --public
seq 100 | keelway write trimmed --lines >/dev/null
keelway ns trim trimmed --below 80
keelway ns create own --own-committee && keelway write own alone
# The index makes a checkpoint 5 s after an update. So the above is in its tables, and what follows is in the journal alone.
sleep 7
printf '\xff\x00' | keelway write auction
for read in auction "trimmed --from 80" own; do keelway read $read --json; done >entries.json
keelway export auction --out export
kill -KILL "$(cat home/dev/node1/node.pid)"
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home entries.json export receipt
rm -r "$PWD"
