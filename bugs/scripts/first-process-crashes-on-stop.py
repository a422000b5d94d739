"""As a container's first process, each command must end on SIGTERM as it does elsewhere: soon, and with no crash.

The kernel drops a signal to process 1 that it has no handler for. The image of deploy/Containerfile runs `keelway` so.
With --control the same commands run as ordinary processes.
"""

from hostkit import *


def stop(net, *args, cwd=None):
    """What is wrong with the way in which the command ends, if anything."""
    first = [] if CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    child = subprocess.Popen(
        [*first, BIN, *args],
        cwd=cwd or net.home,
        env=net.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    net.children.append(child)
    time.sleep(3)
    if child.poll() is not None:
        print(f"setup failed: {args} exited {child.returncode}")
        sys.exit(2)
    os.kill(
        child.pid if CONTROL else int(Path(f"/proc/{child.pid}/task/{child.pid}/children").read_text()), signal.SIGTERM
    )
    if not wait(lambda: child.poll() is not None, 10):
        return "still runs after 10 s"
    fine = (0, -signal.SIGTERM, 128 + signal.SIGTERM)
    return (
        None
        if child.returncode in fine
        else f"ends by {signal.Signals(-child.returncode).name if child.returncode < 0 else child.returncode}"
    )


sh("true" if CONTROL else "unshare --pid --fork true")
with Network() as net:
    net.create("bids")
    net.key("op-n4")
    newcomer = Host(net, "n4")
    newcomer.init("--network", net.id, "--join", f"http://127.0.0.1:{free_port()}")
    ends = {
        "`proxy`": stop(net, "proxy"),
        "`write --lines`": stop(net, "write", "bids", "--lines"),
        "`read --follow`": stop(net, "read", "bids", "--follow"),
        "a node that waits to join": stop(net, "node", "run", cwd=newcomer.folder),
    }
wrong = [f"{what} {how}" for what, how in ends.items() if how]
finish(bool(wrong), "; ".join(wrong) or "all four end on SIGTERM")
