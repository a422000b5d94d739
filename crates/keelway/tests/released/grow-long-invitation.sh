#!/usr/bin/env bash
# Packs the network of 0.3.0-long-invitation.tar.gz after its small namespace has grown, and the guest who lost its
# rights has used an invitation again. The `keelway` on the path must be 0.3.0, and the archive's ports must be free.
set -euo pipefail
folder=$(dirname "$(realpath "$0")")
cd "$(mktemp -d)"
export KEELWAY_HOME=$PWD/home
tar -xzf "$folder/0.3.0-long-invitation.tar.gz"
keelway dev --detach
seq 5 | keelway write small --lines >/dev/null
keelway write small second --key guest --invitation "$(keelway invite small guest --read)"
# Nothing is lost here, though its second use is no policy entry.
keelway ns create new
invitation=$(keelway invite new guest --read)
for bid in first second; do keelway write new $bid --key guest --invitation "$invitation"; done
sleep 7
keelway dev stop
tar --exclude '*.log' --exclude '*.pid' --owner 0 --group 0 -czf "$folder/0.3.0-grown-invitation.tar.gz" home export
rm -r "$PWD"
