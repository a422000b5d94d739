"""A network founded with the operators' commands. Its nodes are children of this process, behind `Links`."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import tomli_w

from .disks import Disk
from .links import Links, host_of
from .load.client import OPERATOR
from .packets import Packets

REPAIR = {"review_every": "1s", "dead_after": "6s"}
"""So short that self-repair runs in the midst of other faults."""
SITES = 3
"""A gateway asks a member in its own site."""
BLOCKS = range(7000, 9_984, 8)
FAKETIME = {
    **{"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME_CACHE_DURATION": "1"},
    **{"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1", "NO_FAKE_STAT": "1"},
}
"""Debian's libfaketime moves one process's wall clock, by what a file says. It reads the file once a second."""


def _keelway(binary: Path, home: Path, *words: str | Path) -> str:
    done = subprocess.run([binary, *words, "--home", home], capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(done.stderr)
    return done.stdout.strip()


def _free_ports(claims: ExitStack) -> Iterator[int]:
    """Listens on the first port of each block that it gives out, which keeps other networks off the rest."""
    for first in random.sample(BLOCKS, len(BLOCKS)):
        rest = range(first + 1, first + BLOCKS.step)
        with suppress(OSError):
            claims.enter_context(socket.create_server(("127.0.0.1", first)))
            for port in rest:
                with socket.socket() as probe:
                    probe.bind(("0.0.0.0", port))
            yield from rest


class Node:
    def __init__(
        self, binary: Path, home: Path, notes: Path, index: int, ports: Iterator[int], disk: bool, host: str
    ) -> None:
        self.binary, self.index, self.name, self.port = binary, index, f"node{index + 1}", next(ports)
        clients, admin, operator = f"127.0.0.1:{next(ports)}", f"127.0.0.1:{next(ports)}", f"operator{index + 1}"
        self.url, self.admin = f"http://{clients}", f"http://{admin}"
        self.folder, self.notes = home / self.name, notes / self.name
        self.folder.mkdir(parents=True)
        self.notes.mkdir()
        self.disk = Disk(self.folder) if disk else None
        self.data, self.config = (self.disk.root if self.disk else self.folder) / "data", self.folder / "node.toml"
        peers = {"listen": f"{host_of(index)}:{self.port}", "advertise": f"{host}:{self.port}"}
        settings = {
            **{"network_file": str(home / "network.bin"), "data": str(self.data), "notes": str(self.notes)},
            **{"peers": peers | {"dial_from": host_of(index)}, "repair": REPAIR},
            **{"clients": {"listen": clients, "advertise": self.url}, "admin": {"listen": admin}},
        }
        self.config.write_text(tomli_w.dumps(settings))
        if not (home / "keys" / f"{operator}.key").exists():
            _keelway(binary, home, "key", "new", operator)
        card = ["--name", self.name, "--site", f"site{index % SITES + 1}", "--operator", operator]
        self.key: str = json.loads(_keelway(binary, home, "node", "init", "--config", self.config, *card, "--json"))[
            "key"
        ]
        self.process: subprocess.Popen[bytes] | None = None
        self.environment = dict(os.environ)
        self.neighbour: Path | None = None
        """The build that it runs as in place of `binary`, which stays its operator's command line."""

    def set_clock(self, ahead_s: int) -> None:
        """The first call must come before the node starts."""
        self.environment |= FAKETIME | {"FAKETIME_TIMESTAMP_FILE": str(self.folder / "clock")}
        (new := self.folder / "clock.new").write_text(f"{ahead_s:+}")
        new.replace(self.folder / "clock")

    def use_hubs(self) -> None:
        """Has it name hubs however few gateways it serves. It must come before the node starts."""
        settings = tomllib.loads(self.config.read_text())
        settings["peers"]["most_gateways"] = 0
        self.config.write_text(tomli_w.dumps(settings))

    def start(self, *flags: str) -> None:
        self.notes.mkdir(parents=True, exist_ok=True)
        words = [self.neighbour or self.binary, "node", "run", "--config", self.config, *flags]
        with (self.folder / "node.log").open("a") as log:
            self.process = subprocess.Popen([str(word) for word in words], stdout=log, stderr=log, env=self.environment)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> int | None:
        """Returns the exit code."""
        if process := self.process:
            self.process = None
            process.send_signal(how)
            return process.wait()
        return None

    def freeze(self) -> None:
        """Returns once every thread has stopped."""
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def thaw(self) -> None:
        if self.process:
            self.process.send_signal(signal.SIGCONT)

    def lose_power(self) -> None:
        """Without a `Disk`, what was not flushed survives, and only the restart note is lost."""
        self.freeze()
        if self.disk:
            self.disk.cut_power()
        self.stop()
        self.forget_notes()
        if self.disk:
            self.disk.restore_power()

    def put_data(self, folder: Path) -> None:
        shutil.rmtree(self.data, ignore_errors=True)
        shutil.move(folder, self.data)
        if self.disk:
            self.disk.sync()

    def forget_notes(self) -> None:
        shutil.rmtree(self.notes, ignore_errors=True)

    def exit_code(self) -> int | None:
        """Not None only if the node ended by itself."""
        return self.process.poll() if self.process else None


class Network:
    def __init__(
        self,
        binary: Path,
        home: Path,
        nodes: int,
        members: int,
        power_cuts: bool,
        clock_jumps: bool,
        hubs: bool,
        lossy: bool,
        ticket_issuer: bytes,
        neighbour: Path | None,
    ) -> None:
        self.notes, self.claims = Path(tempfile.mkdtemp(prefix="keelway-outside-", dir="/dev/shm")), ExitStack()
        ports, self.neighbour = _free_ports(self.claims), neighbour
        if ticket_issuer:
            (home / "keys").mkdir(parents=True)
            (home / "keys" / f"{OPERATOR}.key").touch(0o600)
            (home / "keys" / f"{OPERATOR}.key").write_text(ticket_issuer.hex())
        address_of = (Packets if lossy else Links).address_of
        self.nodes = [Node(binary, home, self.notes, at, ports, power_cuts, address_of(at)) for at in range(nodes)]
        keelway = partial(_keelway, binary, home)
        keelway("key", "new", "steward")
        terms = ["--stewards", "steward", "--members", str(members), "--out", str(home / "network.bin")]
        terms += ["--no-tickets"] * (not ticket_issuer)
        self.id = keelway("network", "found", *(node.folder / "card.toml" for node in self.nodes), *terms)
        self.links = Packets(nodes, SITES) if lossy else Links([node.port for node in self.nodes])
        try:
            for node in self.nodes:
                if clock_jumps:
                    node.set_clock(0)
                if hubs:
                    node.use_hubs()
                node.neighbour = neighbour if node.index % 2 else None
                node.start()
            entrance = ["--network", self.id, "--node", self.nodes[0].url, "--timeout", "60s"]
            keelway("network", "open", "--key", "steward", *entrance)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        for node in self.nodes:
            node.stop()
            if node.disk:
                node.disk.unmount()
        self.links.close()
        self.claims.close()
        shutil.rmtree(self.notes, ignore_errors=True)
