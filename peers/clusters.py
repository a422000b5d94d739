"""Three-node clusters of NATS and etcd on 127.0.0.1. Each owns its data and processes for one run."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self, TypeVar

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
NODES = range(3)
LOAD = 3  # the load generator's share of the cores
START_LIMIT_S = 40
RUN_LIMIT_S = 300

T = TypeVar("T")
Json = dict[str, Any]
Child = subprocess.Popen[str]


@dataclass(frozen=True)
class Setup:
    data: Path
    base_port: int
    pin: bool
    """Give each server and the load a quarter of the cores, where otherwise all share all."""


def http_get(port: int, path: str) -> str:
    with HTTP.open(f"http://127.0.0.1:{port}{path}", timeout=5) as reply:
        return str(reply.read().decode())


def wait_for(check: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + START_LIMIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if (value := check()) is not None:
                return value
        time.sleep(0.1)
    raise TimeoutError("the cluster did not come up: are its ports free? See --base-port")


def result(child: Child, send: str | None = None) -> Json:
    """The JSON object on a tool's last line."""
    output, _ = child.communicate(send, timeout=RUN_LIMIT_S)
    return dict(json.loads(output.splitlines()[-1]))


class Cluster(ABC):
    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.children: list[Child] = []

    @abstractmethod
    def command(self, node: int) -> Sequence[object]: ...

    @abstractmethod
    def wait_ready(self) -> None: ...

    @abstractmethod
    def one_stream(self) -> int:
        """Makes the stream and returns the node that leads it."""

    def port(self, node: int, kind: int = 0) -> int:
        """kind: 0 for clients, 1 for other nodes, 2 for monitoring."""
        return self.setup.base_port + 10 * kind + node

    def spawn(self, share: int, argv: Sequence[object], **options: Any) -> Child:
        cores = sorted(os.sched_getaffinity(0))
        if self.setup.pin and (size := len(cores) // 4):
            cores = cores[share * size : (share + 1) * size]
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, argv)]
        self.children.append(subprocess.Popen(pinned, text=True, **options))
        return self.children[-1]

    def __enter__(self) -> Self:
        self.dir = Path(tempfile.mkdtemp(prefix="run-", dir=self.setup.data)).resolve()
        try:
            self.servers = []
            for node in NODES:
                with open(self.dir / f"n{node}.log", "w") as log:
                    self.servers.append(self.spawn(node, self.command(node), stdout=log, stderr=log))
            self.wait_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        shutil.rmtree(self.dir)

    def tool(self, *argv: object) -> Child:
        return self.spawn(LOAD, ["peerload", *argv], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def load(self, protocol: str, node: int, **plan: int) -> Child:
        """Returns once the schedule has started."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in plan.items()]
        child = self.tool("load", protocol, self.port(node), *flags)
        assert child.stdout
        child.stdout.readline()
        return child

    def cpu_s(self) -> float:
        stats = [Path(f"/proc/{s.pid}/stat").read_text().rsplit(")", 1)[1].split() for s in self.servers]
        return sum(int(f[11]) + int(f[12]) for f in stats) / os.sysconf("SC_CLK_TCK")

    def idle(self, seconds: int) -> Json:
        """Totals for the three servers."""
        before = self.cpu_s()
        time.sleep(seconds)
        pages = sum(int(Path(f"/proc/{s.pid}/statm").read_text().split()[1]) for s in self.servers)
        return {
            "cores": round((self.cpu_s() - before) / seconds, 3),
            "rss_mib": round(pages * os.sysconf("SC_PAGE_SIZE") / 2**20),
        }


class Nats(Cluster):
    """Acknowledges before its flush, which is the default."""

    sync = ""

    def command(self, node: int) -> Sequence[object]:
        routes = ", ".join(f'"nats://127.0.0.1:{self.port(n, 1)}"' for n in NODES if n != node)
        config = self.dir / f"n{node}.conf"
        # The larger buffers keep a burst from being dropped with "429 Too Many Requests".
        config.write_text(f"""
            server_name: n{node}
            listen: "127.0.0.1:{self.port(node)}"
            http: "127.0.0.1:{self.port(node, 2)}"
            jetstream {{
                store_dir: "{self.dir}/n{node}"
                max_buffered_msgs: 1000000
                max_buffered_size: 1GB
                {self.sync}
            }}
            cluster {{ name: peers, listen: "127.0.0.1:{self.port(node, 1)}", routes: [{routes}] }}
        """)
        return ["nats-server", "-c", config]

    def jsz(self, node: int) -> Json:
        return dict(json.loads(http_get(self.port(node, 2), "/jsz")))

    def meta_leader(self, node: int) -> str | None:
        leader: str | None = self.jsz(node).get("meta_cluster", {}).get("leader")
        return leader

    def wait_ready(self) -> None:
        wait_for(lambda: all(map(self.meta_leader, NODES)) or None)
        assert all(self.jsz(node)["config"].get("sync_always", False) == bool(self.sync) for node in NODES)

    def one_stream(self) -> int:
        assert result(self.tool("nats-create", self.port(0), 1, 30))["created"] == 1
        return int(result(self.tool("nats-leader", self.port(0)))["leader"][1:])

    def probe(self, node: int, count: int, limit_s: int, first: Callable[[], None] = lambda: None) -> Json:
        """Calls `first`, then times a write to each of `count` streams."""
        child = self.tool("nats-probe", self.port(node), count, limit_s)
        assert child.stdout
        child.stdout.readline()
        first()
        return result(child, "go\n")


class NatsFlush(Nats):
    sync = "sync_interval: always"


class Etcd(Cluster):
    def command(self, node: int) -> Sequence[object]:
        def url(n: int, kind: int) -> str:
            return f"http://127.0.0.1:{self.port(n, kind)}"

        flags = {
            "name": f"n{node}",
            "data-dir": self.dir / f"n{node}",
            "log-level": "error",
            "quota-backend-bytes": 8 << 30,
            "listen-client-urls": url(node, 0),
            "advertise-client-urls": url(node, 0),
            "listen-peer-urls": url(node, 1),
            "initial-advertise-peer-urls": url(node, 1),
            "initial-cluster": ",".join(f"n{n}={url(n, 1)}" for n in NODES),
        }
        return ["etcd", *(f"--{name}={value}" for name, value in flags.items())]

    def wait_ready(self) -> None:
        self.one_stream()

    def one_stream(self) -> int:
        def leader() -> int | None:
            leads = ["\netcd_server_is_leader 1" in http_get(self.port(n), "/metrics") for n in NODES]
            return leads.index(True) if any(leads) else None

        return wait_for(leader)


@dataclass(frozen=True)
class Peer:
    cluster: type[Cluster]
    protocol: str
    linger_ms: int = 0


# A name is the system, then after a slash the way in which its client publishes.
PEERS = {
    "nats/each": Peer(Nats, "nats"),
    "nats/atomic": Peer(Nats, "nats-atomic"),
    "nats/fast": Peer(Nats, "nats-fast"),
    "nats-flush/each": Peer(NatsFlush, "nats"),
    "nats-flush/bursts": Peer(NatsFlush, "nats", linger_ms=5),
    "nats-flush/atomic": Peer(NatsFlush, "nats-atomic"),
    "nats-flush/fast": Peer(NatsFlush, "nats-fast"),
    "etcd": Peer(Etcd, "etcd"),
}
