# Follows a namespace over TLS while its node gets a certificate from an authority that the host has only just come to trust.
set -euo pipefail
trap 'kill -9 $(jobs -p)' EXIT
key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
node=home/dev/node1
certify() {
    keelway dev stop
    openssl req -x509 $key -subj "/CN=$1" -out "$1.pem" -keyout "$1.key"
    openssl req -x509 $key -subj /CN=node -CA "$1.pem" -CAkey "$1.key" -addext basicConstraints=CA:FALSE \
        -addext subjectAltName=IP:127.0.0.1 -out $node/tls.pem -keyout $node/tls.key
    cat "$1.pem" >>trusted.pem
}
await() { timeout 60 bash -c "until grep -q '$1' $2; do sleep 0.05; done"; }

keelway dev --detach --nodes 1
ns=$(keelway ns create room --public --json | jq -r .ns)
network=$(keelway dev status --json | jq -r .network)
printf '\n[clients.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n' >>$node/node.toml
# The roster has a URL in clear text, so the node runs at another port.
run() { keelway node run --config $node/node.toml --clients-listen 127.0.0.1:7400 & }
export SSL_CERT_FILE=trusted.pem
through="--network $network --node https://127.0.0.1:7400"

certify old
run
running=$!
keelway read "$ns" --follow $through >entries 2>said &
await create entries
kill $running
wait $running
await "still trying" said
certify new
run
keelway write "$ns" after $through
await after entries
