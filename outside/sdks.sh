# Sourced after prepare.sh: installs the wheel and the npm tarball that KEELWAY_PACKAGES holds, or else builds them.
dist=${KEELWAY_PACKAGES:-$PWD/dist}
if [[ -z ${KEELWAY_PACKAGES:-} ]]; then
    pip install --quiet --disable-pip-version-check 'maturin>=1.9,<2'
    rm -rf dist
    CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/../target}" maturin build --quiet --manifest-path ../sdk/python/Cargo.toml --out dist
    (cd ../sdk/typescript && npm ci --silent && npm pack --silent --pack-destination "$dist" >/dev/null)
fi
pip install --quiet --disable-pip-version-check --force-reinstall "$dist"/*.whl
rm -rf node_modules
npm install --silent --no-save --omit=dev --prefix . "$dist"/*.tgz
