# Sourced by `check` and `speed`. It starts a dev network and SeaweedFS, in a network namespace and a folder of their own.
# SeaweedFS has sockets at fixed paths in /tmp, so two runs take turns.
[[ -v IS_APART ]] || IS_APART=1 exec flock --close /tmp/keelway-seaweedfs.lock unshare --map-root-user --net "$0" "$@"
ip link set lo up
PATH=$(dirname "${KEELWAY_BIN:?set KEELWAY_BIN to a keelway binary}"):$PATH
work=$(mktemp -d)
cd "$work"
export KEELWAY_HOME=$work/home KEELWAY_TIMEOUT=60s
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test-secret AWS_ENDPOINT=http://127.0.0.1:8333 AWS_ALLOW_HTTP=true
trap '{ kill -KILL $(jobs -p) || true; wait; } 2>/dev/null; keelway dev stop; rm -rf "$work"' EXIT

await() {
    local deadline=$((SECONDS + 300))
    until "$@"; do
        ((SECONDS < deadline)) || { echo "never true: $*" >&2 && tail -n 20 ./*.log >&2 && exit 1; }
        sleep 0.1
    done
}

s3() {
    curl -fs -o /dev/null --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
        -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$@"
}

start_store() {
    weed server -ip 127.0.0.1 -dir store -s3 -master.telemetry=false -master.volumeSizeLimitMB 1000 -volume.max 100 \
        -filer.localSocket filer.sock -s3.localSocket s3.sock >>store.log 2>&1 &
    store=$!
}

mkdir store
start_store
keelway dev --detach --nodes 3
await s3 -X PUT "$AWS_ENDPOINT/vault"
# A new server makes a bucket at once, but takes its first large object only after about 15 s.
head -c 2MB /dev/zero >ready
await s3 -T ready "$AWS_ENDPOINT/vault/ready"
