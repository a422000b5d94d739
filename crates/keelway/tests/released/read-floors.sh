# Starts the network of 0.2.0-floors.tar.gz, and prints where a read of each namespace begins. See released.rs.
set -euo pipefail
trap 'kill $(jobs -p)' EXIT
ip link set lo up
run() {
    keelway node run --config "home/dev/$1/node.toml" --notes "$PWD/notes" --log-level warn &
    pids[$1]=$!
}
firsts() {
    for ns in node1 node2 node3; do keelway read $ns --json | jq -s '.[0].seq'; done
}
declare -A pids
for node in node1 node2 node3; do run $node; done
firsts
# Each member is away in turn, so no one disk gives all the answers.
for node in node1 node2 node3; do
    for tries in $(seq 600 -1 0); do
        keelway node ok-to-stop $node --config home/dev/$node/node.toml >&2 && break
        ((tries)) || exit 1
        sleep 0.2
    done
    kill "${pids[$node]}"
    wait "${pids[$node]}"
    firsts
    run $node
done
