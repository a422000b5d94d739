"""A node whose standard error is not being read must go on serving, and exit on SIGTERM.

Its log goes to a pipe, as under journald, Docker or `| tee`. The pipe's reader stalls with the pipe full.
Then another node gets the documented restart: `ok-to-stop`, and SIGTERM. With --control the pipe is read.
"""

from fieldkit import *

CONTROL = "--control" in sys.argv

with Network() as net:
    net.create("bids")
    logger, restarted, third = net.nodes
    logger.stop()
    reading, writing = os.pipe()
    logger.child = subprocess.Popen(
        [BIN, "node", "run", "--config", "node.toml"], cwd=logger.folder, env=net.env, stderr=writing
    )
    net.children.append(logger.child)
    if not wait(lambda: get(f"{logger.url}/readyz", 1)[0] == 200, 20):
        print("setup failed: the node did not come back")
        sys.exit(2)
    net.ok("write", "bids", "before")
    time.sleep(2)
    if CONTROL:
        collect(os.fdopen(reading))
    else:
        # Stands for the 64 KiB of earlier lines that nobody has taken. The node's own end of the pipe stays blocking.
        filler = os.open(f"/proc/self/fd/{writing}", os.O_WRONLY | os.O_NONBLOCK)
        try:
            for _ in range(1 << 21):
                os.write(filler, b"\n")
        except BlockingIOError:
            pass

    net.ok("node", "ok-to-stop", restarted.name)
    restarted.stop()
    wrote = net.text("write", "bids", "during", "--node", third.url, "--timeout", "20s")[0]
    live = get(f"{logger.url}/livez", 5)[0]
    restarted.start()
    logger.child.terminate()
    ended = wait(lambda: not logger.alive(), 15)
finish(
    wrote != 0 or live != 200 or not ended,
    f"`ok-to-stop` said yes; with two of three nodes running, a write then exited {wrote}; the node whose log is "
    f"{'read' if CONTROL else 'unread'} gave {live or 'no answer'} at /livez, and {'exited' if ended else 'was still there 15 s'} after SIGTERM",
)
