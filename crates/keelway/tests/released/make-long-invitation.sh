#!/usr/bin/env bash
# Packs a one-node network in which guests used invitations that last 9,999 years. The `keelway` on the path must be 0.2.0,
# and the argument is the binary of 0.3.0, which migrates a copy.
set -euo pipefail
folder=$(dirname "$(realpath "$0")")
pack() { tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$folder/$1-long-invitation.tar.gz" home export; }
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
cp -a home rested
# This use is in the journal alone, and 0.3.0 would read its invitation as expired.
keelway dev --detach
keelway ns create late
keelway write late first --key guest --invitation "$(keelway invite late guest --read --expires 8900y)"
kill -KILL "$(cat home/dev/node1/node.pid)"
keelway dev stop
pack 0.2.0
rm -r home && mv rested home
"$1" dev --detach && "$1" dev stop
pack 0.3.0
rm -r "$PWD"
