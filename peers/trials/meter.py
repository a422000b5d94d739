"""What a machine and its processes use, second by second, from Linux's counters."""

import contextlib
import fcntl
import os
import socket
import struct
import threading
import time
from pathlib import Path

from . import Json

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SIOCGIFADDR = 0x8915


def interface_to(host: str) -> str:
    """The interface whose address this machine uses to reach `host`. Connecting a UDP socket sends nothing."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))
        ours = socket.inet_aton(probe.getsockname()[0])
        for _, name in socket.if_nameindex():
            try:
                if fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("40s", name.encode()))[20:24] == ours:
                    return name
            except OSError:
                continue  # It has no IPv4 address.
    raise OSError(f"no interface has the address that reaches {host}")


def rows(path: str, prefix: str) -> list[list[str]]:
    lines = map(str.lstrip, Path(path).read_text().splitlines())
    return [line.removeprefix(prefix).split() for line in lines if line.startswith(prefix)]


def queued_s(pid: int) -> float:
    """How long the process's threads have been ready to run, with no processor."""
    total = 0
    for file in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):  # The thread has ended.
            total += int(file.read_text().split()[1])
    return total / 1e9


def sample(interface: str, pids: dict[str, int], watched: list[str]) -> Json:
    """Every figure but `rss_bytes` only grows."""
    user, nice, system, idle, on_disk, irq, soft, stolen = map(int, rows("/proc/stat", "cpu ")[0][:8])
    link = list(map(int, rows("/proc/net/dev", f"{interface}:")[0]))
    tcp = dict(zip(*rows("/proc/net/snmp", "Tcp:"), strict=True))
    stats = {
        name: Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for name, pid in pids.items()
    }
    return {
        "time_s": time.monotonic(),
        "busy_s": (user + nice + system + irq + soft) / TICKS_PER_S,
        "stolen_s": stolen / TICKS_PER_S,
        "idle_s": idle / TICKS_PER_S,
        "on_disk_s": on_disk / TICKS_PER_S,
        "switches": int(rows("/proc/stat", "ctxt ")[0][0]),
        "bytes_in": link[0],
        "packets_in": link[1],
        "bytes_out": link[8],
        "packets_out": link[9],
        "retransmitted": int(tcp["RetransSegs"]),
        "cpu_s": {name: (int(stat[11]) + int(stat[12])) / TICKS_PER_S for name, stat in stats.items()},
        "kernel_s": {name: int(stat[12]) / TICKS_PER_S for name, stat in stats.items()},
        "queued_s": {name: queued_s(pids[name]) for name in watched if name in pids},
        "rss_bytes": {name: int(stat[21]) * PAGE_BYTES for name, stat in stats.items()},
    }


class Meter(threading.Thread):
    """Samples at `start`, a monotonic time, and each second after. No child may be reaped until it ends."""

    def __init__(
        self, other_host: str, pids: dict[str, int], watched: list[str], start: float, seconds: int
    ) -> None:
        super().__init__(daemon=True)
        self.interface, self.pids, self.watched = interface_to(other_host), pids, watched
        self.times = [start + second for second in range(seconds + 1)]
        self.samples: list[Json] = []
        self.start()

    def run(self) -> None:
        for at in self.times:
            sleep_until(at)
            self.samples.append(sample(self.interface, self.pids, self.watched))

    def result(self) -> Json:
        self.join()
        return {"interface": self.interface, "samples": self.samples}


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.monotonic()))
