"""A network that `keelway dev` founds, and whose nodes then run as children of this process, behind `Links`."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import tomli_w

from .disks import Disk
from .links import Links, host_of

REPAIR = {"review_every": "1s", "dead_after": "6s"}
"""So short that self-repair runs in the midst of other faults."""


class Node:
    def __init__(self, binary: Path, index: int, status: dict[str, Any], power_cuts: bool) -> None:
        self.binary, self.index = binary, index
        self.name: str = status["name"]
        self.key: str = status["key"]
        self.url: str = status["url"]
        self.admin: str = status["admin"]
        self.data = Path(status["data"])
        self.folder = self.data.parent
        self.disk = Disk(self.folder) if power_cuts else None
        if self.disk:
            founded, self.data = self.data, self.disk.root / "data"
            self.put_data(founded)
        config = tomllib.loads((self.folder / "node.toml").read_text())
        self.all_notes = Path(config["notes"])
        self.notes = self.all_notes / self.name
        address = config["peers"]["listen"]
        self.port = int(address.rpartition(":")[2])
        config["peers"] = {"listen": f"{host_of(index)}:{self.port}", "advertise": address, "dial_from": host_of(index)}
        self.config = self.folder / "proxied.toml"
        self.config.write_text(
            tomli_w.dumps(config | {"repair": REPAIR, "notes": str(self.notes), "data": str(self.data)})
        )
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, *flags: str) -> None:
        self.notes.mkdir(parents=True, exist_ok=True)
        words = [self.binary, "node", "run", "--config", self.config, *flags]
        with (self.folder / "node.log").open("a") as log:
            self.process = subprocess.Popen([str(word) for word in words], stdout=log, stderr=log)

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
    def __init__(self, binary: Path, home: Path, nodes: int, members: int, power_cuts: bool) -> None:
        self.home = home

        def dev(*words: str) -> bytes:
            command = [str(binary), "dev", *words, "--home", str(home), "--json"]
            return subprocess.run(command, check=True, capture_output=True).stdout

        status = json.loads(dev("--nodes", str(nodes), "--members", str(members), "--detach"))
        dev("stop")
        self.id: str = status["network"]
        self.nodes = [Node(binary, index, node, power_cuts) for index, node in enumerate(status["nodes"])]
        self.links = Links([node.port for node in self.nodes])
        for node in self.nodes:
            node.start()

    def close(self) -> None:
        for node in self.nodes:
            node.stop()
            if node.disk:
                node.disk.unmount()
        self.links.close()
        shutil.rmtree(self.nodes[0].all_notes, ignore_errors=True)
