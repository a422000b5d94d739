# Starts the network of 0.4.0-restored.tar.gz. It must be whole, take a new disk, and outlast a recovery. See released.rs.
set -euo pipefail
trap 'kill $(jobs -p)' EXIT
ip link set lo up
declare -A pids
run() {
    keelway node run --config "home/dev/$1/node.toml" --notes "$PWD/notes" --log-level warn "$2" &
    pids[$1]=$!
}
lose_disk() {
    kill "${pids[$1]}"
    wait "${pids[$1]}"
    rm -r "home/dev/$1/data"
    run "$1" --new-disk
}
eventually() {
    for _ in $(seq 300); do "$@" && return || sleep 0.2; done
    false
}
is_whole() {
    keelway read auction --from 20 --to 54 --json
    for ns in early late; do keelway read $ns --json | jq -c 'select(.kind != "resume")'; done
} >now.json
is_healthy() { keelway status | grep ' 0 lack a member'; }
check() { is_whole && diff <(jq -c . now.json) <(jq -c . entries.json); }

for node in node1 node2 node3; do
    folder=home/dev/$node
    # With its mark, the unpacked folder would be a backup.
    rm $folder/data/origin
    keelway node depart --config $folder/node.toml
    sleep 0.05 && mv $folder/{data,departed} && cp -a $folder/{departed,data}
    run $node --arrive
done
check
keelway verify export && keelway verify receipt
keelway write auction upgraded
lose_disk node3
eventually keelway node ok-to-stop node1 --config home/dev/node1/node.toml
eventually is_healthy

lose_disk node1
lose_disk node2
plan() {
    keelway node backup node3.kwb --config home/dev/node3/node.toml --replace
    keelway recover plan node3.kwb --out plan --timeout 2s
}
eventually plan
cp home/dev/keys/steward.key home/keys
keelway sign plan --key steward && keelway recover apply plan
for ns in auction early late; do keelway ns resume $ns; done
check
test "$(keelway write auction recovered --json | jq .seq)" = 57
