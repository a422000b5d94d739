"""A client of 0.4.0 must be able to read a namespace that keeps its entries for 2 s, and gets one every millisecond.

Its requests take 50 ms to arrive. With --control the reader is of this build.
"""

from closingkit import *

OLD = os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN")
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.ok("ns", "create", "brief", "--max-age", "2s")
    far = before(net.nodes[0], lambda _: time.sleep(0.05), None)
    net.ok("profile", "add", "far", "--network", net.id, "--node", far, "--key", "me")
    writer = net.spawn("write", "brief", "--lines", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    done, new = threading.Event(), fieldnet.BIN

    def write() -> None:
        while not done.wait(0.001):
            writer.stdin.write(b"bid\n")

    background(write)
    time.sleep(3)
    use_binary(new if CONTROL else OLD)
    answers = [net.text("read", "brief", "--profile", "far", "--timeout", "3s") for _ in range(3)]
    use_binary(new)
    done.set()
errors = [error.strip() for code, out, error in answers if code or not out]
finish(bool(errors), f"{len(errors)} of 3 reads fail or give nothing: {errors[:1]}")
