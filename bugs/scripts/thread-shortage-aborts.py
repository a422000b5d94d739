"""A node must outlast a few seconds in which its user may start no more threads.

Its workers end after 2 to 10 idle seconds. The node runs as an otherwise unused user, whose limit on tasks is
lowered for 3 s, as when other programs have used it up. With --control the limit stays.
"""

import resource

from hostkit import *

USER = 40_000 + os.getpid() % 20_000

with Network() as net:
    net.create("bids")
    node = net.nodes[0]
    node.stop()
    sh(f"chmod 755 {net.notes} && chown -R {USER}:{USER} {node.folder} {node.notes}")
    with open(node.folder / "node.log", "a") as log, open(BIN, "rb") as program:
        sh(f"mount --bind {node.folder} /mnt")
        node.child = subprocess.Popen(
            [f"/proc/self/fd/{program.fileno()}", "node", "run", "--config", "node.toml"],
            cwd="/mnt",
            env=net.env,
            stderr=log,
            user=USER,
            group=USER,
            extra_groups=[],
            pass_fds=[program.fileno()],
        )
    net.children.append(node.child)
    if not wait(lambda: get(f"{node.url}/readyz", 1)[0] == 200, 20):
        print(f"setup failed: {node.log()[-300:]}")
        sys.exit(2)
    time.sleep(20)

    def limit(soft):
        subprocess.run(
            ["prlimit", f"--pid={node.child.pid}", f"--nproc={soft}:"],
            user=USER,
            group=USER,
            cwd="/",
            stderr=subprocess.DEVNULL,
        )

    before = resource.getrlimit(resource.RLIMIT_NPROC)[0]
    if not CONTROL:
        limit(1)
    net.text("write", "bids", "one ordinary write", "--node", net.nodes[1].url)
    time.sleep(3)
    limit("unlimited" if before < 0 else before)
    code, said = (
        node.child.poll(),
        [line for line in node.log().split("\n") if "a thread" in line or "panicked" in line][-1:],
    )
    sh("umount -l /mnt")
finish(code is not None, f"after one write the node {'still runs' if code is None else f'ended with {code}: {said}'}")
