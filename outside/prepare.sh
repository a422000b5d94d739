# Sourced by `run` and `check`, from this folder: provides the binary and the Python environment.
if [[ -z ${KEELWAY_BIN:-} ]]; then
    cargo build --manifest-path ../Cargo.toml -p keelway
    export KEELWAY_BIN="${CARGO_TARGET_DIR:-$PWD/../target}/debug/keelway"
fi

python3 -m venv .venv
source .venv/bin/activate
pip install --quiet --disable-pip-version-check -r requirements.txt
