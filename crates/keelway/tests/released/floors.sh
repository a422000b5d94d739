#!/usr/bin/env bash
# Packs a three-node network whose members have reached different floors, as those of 0.2.0 could.
# It needs that release's `keelway` on the path. Never change the archive.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/0.2.0-floors.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home

# Sets a retention, and lifts it, while one node is down.
drop_all_without() {
    seq 20 | keelway write "$1" --lines >/dev/null
    kill -KILL "$(cat "home/dev/$2/node.pid")"
    keelway ns set "$1" --max-age 1s
    sleep 17
    keelway ns set "$1" --max-age none
    keelway dev start "$2"
    seq 20 | keelway write "$1" --lines >/dev/null
    sleep 2
}
keelway dev --detach --nodes 3
# Each node misses the drop in one namespace, so whichever leads has too low a floor.
for node in node1 node2 node3; do
    keelway ns create "$node" --public
    drop_all_without "$node" "$node"
done
sleep 7
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home
rm -r "$PWD"
