# Runs a node with the default listeners, whose advertised host has only an IPv6 address.
set -euo pipefail
ip link set lo up
ip address add fd00:9::1 dev lo nodad
echo 'fd00:9::1 six.test' >hosts
mount --bind hosts /etc/hosts

trap 'kill -9 $(jobs -p)' EXIT
keelway key new acme
keelway node init --name a --site a --operator acme --notes notes --peers-advertise "$1:7401"
network=$(keelway network found card.toml --stewards acme --json | jq -r .network)
keelway node run &
curl -fs --retry 60 --retry-delay 1 --retry-all-errors http://127.0.0.1:7400/livez
: </dev/tcp/fd00:9::1/7401
keelway network open --network "$network" --node "https://$1:7400" --key acme
