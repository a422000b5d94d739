"""A queue that has been trimmed after each of very many jobs, on nodes whose memory is capped."""

import hashlib
import multiprocessing

from shelfkit import *

import stresslib

AT_ONCE = 10_000


class FastKey(stresslib.Key):
    """It signs with one nonce, which is ten times as fast and gives the key away."""

    def __init__(self, seed: bytes) -> None:
        super().__init__(seed)
        self.nonce = int.from_bytes(self.prefix, "little") % stresslib.L
        self.point = stresslib.compress(stresslib.times_base(self.nonce))

    def sign(self, label: bytes, digest: bytes) -> bytes:
        hashed = hashlib.sha512(self.point + self.public + b"\x0ekeelway1 " + label + digest).digest()
        scalar = (self.nonce + int.from_bytes(hashed, "little") * self.a) % stresslib.L
        return self.point + scalar.to_bytes(32, "little")


def owner_seed(net: Network) -> bytes:
    return bytes.fromhex((net.home / "home/keys/me.key").read_text().strip())


def _trims(task: tuple[bytes, bytes, range]) -> list[bytes]:
    seed, ns, jobs = task
    key = FastKey(seed)
    return [key.write(ns, b"\2\x09" + stresslib.u64(job + 4), 280) for job in jobs]


def _save_all(link: stresslib.Socket, writes: list[bytes]) -> None:
    left = dict(enumerate(writes))
    while left:
        link.send(b"".join(stresslib.write_request(tag, write) for tag, write in left.items()))
        answers = []
        while len(answers) < len(left):
            answers += link.answers()
        for tag, word, _ in answers:
            word in ("busy", "unavailable") or (word == "saved" and left.pop(tag)) or give_up(f"a trim is {word}")


def trimmed_queue(net: Network, jobs: int, every: int = 1) -> str:
    """Makes the namespace `queue`, and trims it once for each `every` of its jobs, and then of those trims."""
    queue = net.create("queue", "--batches")
    with multiprocessing.get_context("fork").Pool(2, stresslib._let_sigterm_kill) as pool:
        code, _, why = net.text("write", "queue", "--lines", "--timeout", "60s", stdin="j\n" * jobs, limit=300)
        code and give_up(f"no jobs: {why[-200:]} {[last_line(node) for node in net.nodes if not node.alive()]}")
        link, seed = stresslib.Socket(net.leader(queue).client), owner_seed(net)
        tasks = [(seed, bytes.fromhex(queue), range(at, at + AT_ONCE, every)) for at in range(0, jobs, AT_ONCE)]
        # A few at a time, so that no trim expires before it is sent.
        for at in range(0, len(tasks), 40):
            for writes in pool.imap(_trims, tasks[at : at + 40]):
                _save_all(link, writes)
    net.ok("ns", "trim", queue, "--below", 1 + jobs + jobs // every)
    return queue


def peak_mib(pid: int) -> int:
    """The most that a process has had resident, or 0 once it has ended."""
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


def cap(child: subprocess.Popen, limit_mib: int, peaks: list[int]) -> None:
    """Kills a process that passes the limit, as a container would, and keeps its peak in `peaks`.

    A limit on the data segment would not do, since the allocator reserves 1 GiB of addresses at the start.
    """
    place = len(peaks)
    peaks.append(0)

    def watch() -> None:
        while child.poll() is None:
            peaks[place] = max(peaks[place], peak_mib(child.pid))
            peaks[place] > limit_mib and child.kill()
            time.sleep(0.05)

    background(watch)
