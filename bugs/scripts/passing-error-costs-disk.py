"""A node with a sound folder is started with `--new-disk`, as its own error advised, or as a service file still says. One read fails once with EIO.
The node sets all its data aside and takes a new disk identity, though the same read works when it is repeated. --control fails no read."""

from operatorkit import *

with Network() as net:
    net.create("orders")
    net.ok("write", "orders", "--lines", stdin="a bid\n" * 300)
    node = net.nodes[0]
    node.stop()
    data = node.folder / "data"
    segment = max((data / "journal").glob("0*.segment"))
    fault = [] if CONTROL else ["-e", "inject=pread64:error=EIO:when=1"]
    tracer = ["strace", "-f", "-qq", "-o", net.home / "trace", "-P", segment, "-e", "trace=pread64", *fault]
    command = [*tracer, "timeout", "4", fieldnet.BIN, "node", "run", "--config", "node.toml", "--new-disk"]
    done = subprocess.run(command, cwd=node.folder, env=net.env, capture_output=True, text=True)
    failed = (net.home / "trace").read_text().count("INJECTED")
    failed == (not CONTROL) or setup_failed(f"{failed} reads failed")
    said = [line[:260] for line in done.stderr.splitlines() if "aside" in line or line.startswith("error")]
    is_aside = (data / "set-aside-1").exists()
finish(is_aside, f"after {failed} failed read the data is {'set aside' if is_aside else 'in place'}: {said}")
