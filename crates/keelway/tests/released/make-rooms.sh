#!/usr/bin/env bash
# Usage: make-rooms.sh VERSION PYTHON. Packs a one-node network with logs that only releases before 0.6.0 can write.
# It needs that release's `keelway` on the path, and a Python that has its package. Never change the archive.
set -euo pipefail
archive="$(dirname "$(realpath "$0")")/$1-rooms.tar.gz"
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
trap 'keelway dev stop' ERR
keelway dev --detach --nodes 1
config=home/dev/node1/node.toml
for key in seller desk bidder cheat; do keelway key new $key; done

# A recovery loses entry 3 of `recovered`, which a cursor has passed, and leaves `frozen` for its owner to resume.
for ns in recovered frozen; do keelway ns create $ns && keelway write $ns kept; done
keelway node backup night.kwb --config $config
keelway write recovered lost
keelway pipe recovered --cursor lost-place --exec true
keelway dev stop
keelway dev start node1 --new-disk
keelway recover plan night.kwb --out plan
cp home/dev/keys/steward.key home/keys
keelway sign plan --key steward && keelway recover apply plan
keelway ns resume recovered && keelway write recovered anew --receipt receipt
keelway pipe recovered --cursor place --exec true

# The app's owner oversees a lot that a seller owns, and has given a role and a ban there.
keelway ns create house --public --accept-era 1
keelway grant house seller
keelway app grant house desk --role inviter
keelway ns create lot --app house --accept-era 1
keelway ns create sellers-lot --app house --key seller --accept-era 1
keelway app grant house bidder cheat --role writer,reader
keelway write sellers-lot early --key cheat
keelway app revoke house cheat
keelway write sellers-lot late --key bidder

# A first extension after data takes two entries.
keelway ns create extended --close-at 1000d --accept-era 1 && keelway write extended bid
keelway ns set extended --extend 2000d

keelway ns create placed --sites site1 --accept-era 1
keelway write placed here

# The command line never took a name of 64 hexadecimal digits, but Python did.
hex=$(keelway dev status --json | "$2" -c '
import json, sys, keelway
status = json.load(sys.stdin)
with keelway.connect([status["nodes"][0]["url"]], status["network"], key=keelway.Key.load("home/keys/dev.key")) as client:
    print(ns := client.create("ab" * 32, accept_era=1))
    client.write(ns, "named")')
keelway ns alias hex "$hex"

# The index makes a checkpoint 5 s after an update. So the above is in its tables, and what follows is in the journal alone.
sleep 7
keelway ns create second-lot --app house --key seller --accept-era 1
mkdir entries exports
for ns in recovered frozen house lot sellers-lot second-lot extended placed hex; do
    keelway read $ns --json >entries/$ns
    keelway export $ns --out exports/$ns
done
keelway ns closing extended --json >closing.json
keelway node backup backup.kwb --config $config
kill -KILL "$(cat home/dev/node1/node.pid)"
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$archive" \
    home entries exports closing.json receipt place lost-place ./*.kwb plan plan.seed
rm -r "$PWD"
