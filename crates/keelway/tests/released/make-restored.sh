#!/usr/bin/env bash
# Packs a three-node network that was restored from backups, so that its terms have leapt, and that has worked since.
# It needs the `keelway` of 0.4.0 on the path, whose `dev` confirms a restore by itself. Never change the archive.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/0.4.0-restored.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
keelway dev --detach --nodes 3
keelway ns create auction && keelway ns create early --own-committee
seq 50 | keelway write auction --lines >/dev/null
keelway write early first
keelway dev stop
for node in home/dev/node?; do cp -a "$node/data" "$node/backup"; done
keelway dev --detach
keelway write auction lost && keelway write early lost
keelway dev stop
for node in home/dev/node?; do rm -r "$node/data" && mv "$node/backup" "$node/data"; done
keelway dev --detach
keelway write auction restored --receipt receipt && keelway write early restored
keelway ns create late --own-committee && keelway write late born
keelway ns trim auction --below 20
sleep 7
keelway write auction last
for read in "auction --from 20" early late; do keelway read $read --json; done >entries.json
keelway export auction --out export
admin=$(keelway dev status --json | jq -r '.nodes[0].admin')
curl -s "$admin/status" | jq -e '.replicas | length == 3 and all(.term > 4294967296)'
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home entries.json export receipt
rm -r "$PWD"
