# A name shows an authority's certificate, and later only the key that an operator has listed there.
set -euo pipefail
trap 'keelway dev stop' EXIT
key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
node=home/dev/node1
keelway dev --detach --nodes 1
ns=$(keelway ns create room --public --json | jq -r .ns)
through=$(keelway dev status --json | jq -r '"--network \(.network) --node \(.nodes[0].url | sub("http"; "https"))"')
keelway dev stop

openssl req -x509 $key -subj /CN=authority -out trusted.pem -keyout trusted.key
openssl req -x509 $key -subj /CN=node -CA trusted.pem -CAkey trusted.key -addext basicConstraints=CA:FALSE \
    -addext subjectAltName=IP:127.0.0.1 -out $node/tls.pem -keyout $node/tls.key
export SSL_CERT_FILE=$PWD/trusted.pem
cp $node/node.toml bare.toml
printf '\n[clients.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n' >>$node/node.toml
keelway node run --config $node/node.toml &
running=$!
trap 'kill -9 $running || keelway dev stop' EXIT
keelway read "$ns" --home regular $through
kill $running
wait $running
trap 'keelway dev stop' EXIT

cp bare.toml $node/node.toml
keelway dev --detach
keelway read "$ns" --home newcomer $through
if keelway read "$ns" --home regular --timeout 10s $through 2>said; then exit 1; fi
grep "it had a certificate" said
