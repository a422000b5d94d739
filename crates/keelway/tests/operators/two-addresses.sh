# Founds a network whose peers' name has two addresses. At the first, each node's port is that of its clients.
set -euo pipefail
ip link set lo up
printf '127.0.0.1 both.test\n127.0.0.2 both.test\n' >hosts
mount --bind hosts /etc/hosts
test "$(getent ahosts both.test | awk '/STREAM/ { print $1 }' | xargs)" = "127.0.0.1 127.0.0.2"

trap 'kill -9 $(jobs -p)' EXIT
keelway key new steward
for n in 1 2 3; do
    keelway key new "op$n"
    keelway node init --config "n$n/node.toml" --name "n$n" --site "s$n" --operator "op$n" --notes notes --network-file network.bin \
        --clients-listen "127.0.0.1:740$n" --peers-listen "127.0.0.2:740$n" --peers-advertise "both.test:740$n" --admin-listen "127.0.0.1:750$n"
done
network=$(keelway network found n?/card.toml --stewards steward --json | jq -r .network)
for n in 1 2 3; do
    keelway node run --config "n$n/node.toml" &
done
keelway network open --network "$network" --node http://127.0.0.1:7401 --key steward
