#!/usr/bin/env bash
# Usage: install.sh DIR. Leaves nats-server, etcd, peerload, duel and a python with matplotlib in DIR/bin.
# Debian 12's own nats-server (2.9) is too old, so this reads the `forky` suite from the mirror that
# apt already uses, with package lists of its own. Nothing outside DIR changes.
set -euo pipefail
kit=$(dirname "$(realpath "$0")")
mkdir -p "${1:?usage: install.sh DIR}"/{bin,apt/{lists/partial,cache,empty}}
cd "$1"
# shellcheck disable=SC2016
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep '/debian/$' | sed -n 1p)
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror forky main" >apt/sources.list
apt=(apt-get -qq -o "Dir::Etc::sourcelist=$PWD/apt/sources.list" -o "Dir::Etc::sourceparts=$PWD/apt/empty"
    -o "Dir::State::lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt/cache")
"${apt[@]}" update
"${apt[@]}" download nats-server/forky etcd-server/forky
for deb in ./*.deb; do dpkg -x "$deb" root; rm "$deb"; done

cargo build --quiet --release --locked --manifest-path "$kit/loadgen/Cargo.toml" --target-dir target
cargo build --quiet --release --locked --manifest-path "$kit/duel/Cargo.toml" --features nats --target-dir target
cp root/usr/sbin/nats-server root/usr/bin/etcd target/release/{peerload,duel} bin/
python3 -m venv .
bin/pip install --quiet matplotlib
bin/nats-server -v
bin/etcd --version | sed -n 1p
