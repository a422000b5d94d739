"""An interrupted fallocate is no failed flush, and must not stop the node or cost it its restart note.

fallocate(2) lists EINTR. strace makes one call return it. With --control that call is only traced.
"""

from fieldkit import *

with Network() as net:
    net.create("bids")
    node = net.nodes[0]
    node.stop()
    fault = [] if "--control" in sys.argv else ["-e", "inject=fallocate:error=EINTR:when=2"]
    with open(node.folder / "node.log", "a") as log:
        try:
            tracer = subprocess.Popen(
                [
                    "strace",
                    "-D",
                    "-f",
                    "-qq",
                    "-o",
                    os.devnull,
                    "-e",
                    "trace=fallocate",
                    *fault,
                    BIN,
                    "node",
                    "run",
                    "--config",
                    "node.toml",
                ],
                cwd=node.folder,
                env=net.env,
                stderr=log,
            )
        except OSError as error:
            print(f"setup failed: {error}")
            sys.exit(2)
    node.child = tracer
    net.children.append(tracer)
    if not wait(lambda: get(f"{node.url}/readyz", 1)[0] == 200, 20):
        print(f"setup failed: {node.log()[-300:]}")
        sys.exit(2)
    net.ok("write", "bids", "--lines", stdin=("a" * 100_000 + "\n") * 40)
    time.sleep(3)
    code, note = node.child.poll(), any(node.notes.glob("*/*.journal"))
    said = node.log().strip().split("\n")[-1][-190:]
finish(
    code is not None,
    "the node still runs"
    if code is None
    else f"the node exited {code}, its journal's note is {'kept' if note else 'gone'}: {said}",
)
