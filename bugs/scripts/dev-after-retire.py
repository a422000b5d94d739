"""A node of a `keelway dev` network is retired. After `dev stop`, `dev` must reopen the network. With --control it is only drained.

`dev` picks its own loopback ports: to keep them apart, run this under `unshare -n`, with `lo` up.
"""

from operatorkit import *

home = Path(tempfile.mkdtemp(prefix="kw-dev-"))
env = {**{k: v for k, v in os.environ.items() if not k.startswith("KEELWAY_")}, "KEELWAY_HOME": str(home)}
run = lambda *args, limit=20: subprocess.run(
    [BIN, *args], env=env, cwd=home, capture_output=True, text=True, timeout=limit
)
must = lambda *args: run(*args).returncode == 0 or setup_failed(" ".join(args))
try:
    must("dev", "--nodes", "4", "--detach")
    shutil.copy(home / "dev/keys/operator4.key", home / "keys")
    must("node", "drain" if CONTROL else "retire", "node4", "--wait", "--key", "operator4")
    time.sleep(6)
    must("dev", "stop")
    began = time.monotonic()
    reopened = run("dev", "--detach", limit=140)
    took = time.monotonic() - began
    nodes = json.loads(run("dev", "status", "--json").stdout)["nodes"]
finally:
    run("dev", "stop")
    shutil.rmtree(home)
finish(
    reopened.returncode,
    f"`dev --detach` exits {reopened.returncode} after {took:.0f} s, with {sum(bool(node['pid']) for node in nodes)} nodes running: {reopened.stderr.strip()[:60]}",
)
