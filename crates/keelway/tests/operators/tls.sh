# Founds a network on an address that is not loopback, by the steps of docs/operators.md. See tls.rs.
set -euxo pipefail
trap 'kill $(jobs -p)' EXIT
host=192.0.2.1
ip link set lo up
ip address add $host/32 dev lo

init() {
    keelway node init --config "n$1/node.toml" --name "n$1" --site here --operator acme --notes notes \
        --network-file network.bin --peers-advertise "$host:7${1}01" --peers-listen "0.0.0.0:7${1}01" \
        --clients-listen "0.0.0.0:7${1}00" --admin-listen "127.0.0.1:7${1}02" "${@:2}" --json
}
run() {
    keelway node run --config "n$1/node.toml" 2>"n$1/log" &
    curl -fs --retry 60 --retry-delay 1 --retry-all-errors "http://$host:7${1}00/livez"
}
says() { grep -F "$1" <<<"$("${@:2}" 2>&1)"; }

keelway key new acme
says "clear text" init 9 --clients-advertise "http://$host:7900"
key=$(init 1 | jq -r .key)
init 2
init 3
network=$(keelway network found n[123]/card.toml --stewards acme --no-tickets)
for n in 1 2 3; do run $n; done

# A founder's key is in the network's first policy, so its URL needs none.
keelway profile add main --network "$network" --node "https://$host:7100" --key acme
keelway profile use main
keelway network open
keelway ns create room
keelway write room sealed
says "3 of 3 nodes answer" keelway status
says "https://$host:7100#$key" keelway status --nodes

through() { keelway --home "fresh$RANDOM" --network "$network" --node "$@"; }
says "use https://" through "http://$host:7100" status --timeout 2s
says tls_required curl -s "http://$host:7100/v1/network"
says "$network" curl -s "http://127.0.0.1:7100/v1/network"
printf -- '-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n' \
    "$(printf "$(sed 's/../\\x&/g' <<<"302a300506032b6570032100$key")" | base64)" >node.pem
says "$network" curl -sk --pinnedpubkey node.pem "https://$host:7100/v1/network"

# A later node's key is looked up in the roster.
init 4 --network "$network" --join "https://$host:7100"
keelway node add n4/card.toml
run 4
curl -fs --retry 60 --retry-delay 1 --retry-all-errors "http://$host:7400/readyz"
says "4 of 4 nodes answer" through "https://$host:7400" status

init 5 --network "$network" --join "https://$host:7400" --clients-clear-text
run 5
says "$network" curl -s "http://$host:7500/v1/network"
