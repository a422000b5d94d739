#!/usr/bin/env bash
# Packs a one-node network in which guests used invitations that last 9,999 years. The `keelway` on the path must be 0.2.0.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/0.2.0-long-invitation.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
keelway dev --detach --nodes 1
keelway key new guest
for lot in small big; do
    keelway ns create $lot
    keelway write $lot first --key guest --invitation "$(keelway invite $lot guest --read --expires 9999y)"
done
seq 10 | keelway write big --lines --key guest >/dev/null
keelway export big --out export
sleep 7
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" home export
rm -r "$PWD"
