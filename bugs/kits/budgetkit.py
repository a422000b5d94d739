"""Measures nodes' resident memory against docs/limits.md. Standard library only.

The page allows a node 768 MiB for all that it holds for clients, and about 30 KiB for each connection. Its other queues
come to about 600 MiB if all are full at once. So a node may grow by twice 768 MiB here, and by 100 KiB a connection.
A node that grows by more is killed at once, so that no run endangers its host.
"""

import contextlib, http.client, resource, traceback

from stressmore import *

CONTROL = "--control" in sys.argv
ALLOWED_MIB = 2 * 768
FOLLOW, LOCATE = b"\1", b"\3"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def setup_failed(why):
    print(f"setup failed: {why}", flush=True)
    sys.exit(2)


def _uncaught(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"setup failed: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _uncaught


def background(work, *args):
    """Runs `work` on a thread. A connection that ends is no error, since a node may close those that hold too much."""

    def run():
        with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
            work(*args)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


class Watch:
    """The most that any node's anonymous resident memory has grown since this was made."""

    def __init__(self, nodes, connections=0):
        self.nodes, self.allowed = nodes, ALLOWED_MIB + connections // 10
        self.base, self.peak, self.on = {node: node.mib() for node in nodes}, 0, True
        self.broken, self.thread = False, background(self.run)

    def run(self):
        while self.on:
            for node in self.nodes:
                grown, process = node.mib() - self.base[node], node.process
                self.peak = max(self.peak, grown)
                if grown > self.allowed and process:
                    self.broken = True
                    process.kill()
            time.sleep(0.005)

    def until(self, holds, seconds):
        wait(lambda: self.broken or holds(), seconds, 0.02)
        return not self.broken

    def sleep(self, seconds):
        return self.until(lambda: False, seconds)

    def finish(self, load, ordinary):
        """Judges the memory, and then whether the nodes live and `ordinary()` comes true."""
        self.on = False
        self.thread.join()
        if self.broken:
            finish(
                True,
                f"FAULT: {load}: a node grew by {self.peak} MiB and was stopped there ({self.allowed} are allowed)",
            )
        if not all(map(alive, self.nodes)):
            finish(True, f"FAULT: {load}: a node died, after growing by {self.peak} MiB")
        if not wait(lambda: attempt(ordinary), 30, 0.5):
            finish(True, f"FAULT: {load}: a node grew by only {self.peak} MiB, but the ordinary use fails")
        finish(
            False,
            f"ok: {load}: no node grew by over {self.peak} MiB ({self.allowed} are allowed), and the ordinary use works",
        )


def attempt(work):
    with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
        return work()


class Drained(Socket):
    """A connection that reads all its replies as they come, and counts their bytes."""

    def __init__(self, port):
        super().__init__(port)
        self.s.settimeout(None)
        self.bytes, self.heard_at = 0, now()
        self.reader = background(self.take)

    def take(self):
        while True:
            self.bytes += len(self.message())
            self.heard_at = now()

    def offer(self, body):
        self.heard_at = now()
        attempt(lambda: self.send(body))

    def is_quiet(self, seconds):
        return not self.reader.is_alive() or now() > self.heard_at + seconds

    def hang_up(self):
        attempt(lambda: self.s.shutdown(socket.SHUT_RDWR))


def fill(first, limit):
    return b"\7" + u64(first) + u32(limit)


def cancel(tag):
    return b"\2" + u64(tag)


def ask(link, tag, ns, what, token=None):
    """The word and the number that answer one query."""
    link.send(query(tag, ns, what, token))
    while True:
        for answered, word, number in link.answers():
            if answered == tag:
                return word, number


def post(node, ns, write, chunk_bytes=None):
    """The outcome of one write over HTTP."""
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=20)
    body = (write[at : at + chunk_bytes] for at in range(0, len(write), chunk_bytes)) if chunk_bytes else write
    with contextlib.closing(link):
        link.request("POST", f"/v1/ns/{ns.hex()}/writes", body)
        return json.loads(link.getresponse().read()).get("outcome")
