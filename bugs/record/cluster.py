"""Real node processes on loopback, founded as docs/operators.md says, and what can be done to each."""

import fcntl
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from clients import Access, Json, clean_env

MEMORY = Path("/dev/shm")
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def call(port: int, path: str, body: Json | None = None, token: str = "") -> Json | None:
    """The answer if it is a 200."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=0.5)
    try:
        connection.request("GET" if body is None else "POST", path, body and json.dumps(body) or None,
                           {"Content-Type": "application/json", "Authorization": f"Bearer {token}"})  # fmt: skip
        reply = connection.getresponse()
        return dict(json.loads(reply.read() or "{}")) if reply.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


class Node:
    def __init__(self, cluster: "Cluster", index: int, port: int, binary: str) -> None:
        self.cluster, self.name, self.binary = cluster, f"n{index}", binary
        self.port, self.admin_port, self.host = port + 1, port + 2, cluster.host_of(index)
        self.folder, self.notes = cluster.folder / self.name, cluster.notes / self.name
        self.child: subprocess.Popen[bytes] | None = None
        (self.folder / "disk").mkdir(parents=True)
        if cluster.small_disks:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g,mode=755", "disk", self.folder / "disk"], check=True)
        if cluster.loop_disks:
            with (self.folder / "image").open("wb") as image:
                image.truncate(6 << 30)
            subprocess.run(
                ["mkfs.ext4", "-q", "-m", "0", "-N", "20000", "-J", "size=16", self.folder / "image"], check=True
            )
            self.mount()
        cluster.run(binary, "key", "new", f"op{index}")
        self.key: str = cluster.run(
            binary, "node", "init", "--name", self.name, "--site", f"s{min(index, 2) if cluster.one_site else index}", "--operator", f"op{index}",
            "--notes", self.notes, "--data", "disk/data", "--clients-advertise", f"http://127.0.0.1:{port + 1}",
            "--peers-listen", f"{self.host}:{port}", "--clients-listen", f"127.0.0.1:{port + 1}",
            "--admin-listen", f"127.0.0.1:{port + 2}", cwd=self.folder,
        )["key"]  # fmt: skip
        config = self.folder / "node.toml"
        if self.host != "127.0.0.1":
            config.write_text(config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{self.host}"\n'))
        config.write_text(config.read_text().replace("[repair]\n", f"[repair]\n{cluster.repair}"))
        self.set_clock(0)

    def mount(self) -> None:
        subprocess.run(
            ["mount", "-o", "loop,noinit_itable,commit=60", self.folder / "image", self.folder / "disk"], check=True
        )

    def cut_power(self) -> None:
        """The stopped process's own file system drops all that is not flushed. A file that nobody flushed shows that."""
        self.freeze()
        (canary := self.folder / "disk/canary").write_text(word := str(time.monotonic()))
        disk = os.open(self.folder / "disk", os.O_RDONLY)
        device = os.fstat(disk).st_dev
        if os.major(device) != LOOP_MAJOR or device == self.folder.stat().st_dev:
            raise RuntimeError(f"{self.name}'s disk is not its own loop file")
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(disk), self.stop()
        for _ in range(100):
            if not subprocess.run(["umount", self.folder / "disk"], capture_output=True, check=False).returncode:
                break
            time.sleep(0.05)
        else:
            self.cluster.problems.append(("power-cuts", f"{self.name}'s disk could not be unmounted"))
        self.mount()
        self.cluster.counts["power cuts"] += 1
        self.cluster.counts["power cuts that dropped an unflushed file"] += (
            not canary.exists() or canary.read_text() != word
        )

    def flush(self) -> None:
        """An operator who has copied or removed files waits for that."""
        if self.cluster.loop_disks:
            subprocess.run(["sync", "-f", self.folder / "disk"], check=True)

    def set_clock(self, seconds: int) -> None:
        """Only this process's idea of the time changes, through libfaketime."""
        (self.folder / "clock.new").write_text(f"{seconds:+}\n")
        (self.folder / "clock.new").replace(self.folder / "clock")

    def start(self, *flags: str) -> None:
        env = dict(self.cluster.env)
        if self.cluster.faketime and self.name == "n0":
            env |= {"LD_PRELOAD": self.cluster.faketime, "FAKETIME_TIMESTAMP_FILE": str(self.folder / "clock"),
                    "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip
        if self.cluster.liar:
            env["LD_PRELOAD"] = str(self.cluster.liar)
        with (self.folder / "log").open("ab") as log:
            command = [self.binary, "node", "run", "--config", "node.toml", *flags]
            command = ["taskset", "-c", self.cluster.cpus, *command] if self.cluster.cpus else command
            self.child = subprocess.Popen(command, cwd=self.folder, env=env, stdout=log, stderr=log)

    def send(self, number: signal.Signals) -> None:
        if self.child:
            self.child.send_signal(number)

    def freeze(self) -> None:
        """Returns once every thread has stopped."""
        self.send(signal.SIGSTOP)
        end = time.monotonic() + 3
        while self.child and self.child.poll() is None and not self.is_frozen() and time.monotonic() < end:
            time.sleep(0.002)

    def is_frozen(self) -> bool:
        assert self.child
        try:
            stats = [path.read_text() for path in Path(f"/proc/{self.child.pid}/task").glob("*/stat")]
        except OSError:
            return False
        return all(stat.rsplit(")", 1)[1].split()[0] in "Tt" for stat in stats)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        if not (child := self.child):
            return
        self.child, died = None, child.poll()
        child.send_signal(number)
        try:
            code = child.wait(30)
        except subprocess.TimeoutExpired:
            child.kill()
            code = child.wait()
        if died is not None or (number == signal.SIGTERM and code):
            last = (self.folder / "log").read_text(errors="replace").splitlines()[-3:]
            self.cluster.problems.append(("no-crash", f"{self.name} exited {code} by {time.monotonic():.3f}: {last}"))
        if self.cluster.faketime:
            for name in (f"faketime_shm_{child.pid}", f"sem.faketime_sem_{child.pid}"):
                (MEMORY / name).unlink(missing_ok=True)

    def lose_notes(self) -> None:
        shutil.rmtree(self.notes, ignore_errors=True)

    def copy(self, source: str, target: str) -> None:
        shutil.rmtree(self.folder / target, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, target], cwd=self.folder, check=True)
        self.flush()

    def admin(self, path: str, body: Json | None = None) -> Json | None:
        try:
            token = "" if body is None else (self.folder / "disk/data/admin.token").read_text().strip()
        except OSError:
            return None
        return call(self.admin_port, path, body, token)

    def wait_until_up(self) -> None:
        end = time.monotonic() + 20
        while not self.admin("/status") and time.monotonic() < end:
            time.sleep(0.02)

    def leave_free(self, mib: int) -> None:
        size = shutil.disk_usage(self.folder / "disk").used + (mib << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", self.folder / "disk"], check=True)


class Cluster:
    def __init__(self, folder: Path, faketime: str | None, small_disks: bool) -> None:
        self.folder, self.faketime, self.small_disks = folder, faketime, small_disks
        self.notes = Path(tempfile.mkdtemp(prefix="record-", dir=MEMORY))
        self.env = clean_env(folder / "home")
        self.nodes: list[Node] = []
        self.host_of: Callable[[int], str] = lambda index: f"127.0.1.{index + 1}"
        self.repair, self.cpus, self.one_site, self.flags = "", None, False, []
        self.problems: list[tuple[str, str]] = []
        self.loop_disks, self.liar, self.counts = False, None, Counter[str]()

    def make_disks_lie(self) -> None:
        """A planted fault: nodes that start from now on flush nothing of their journals."""
        self.liar = self.folder / "liar.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.liar],
            input="int fdatasync(int fd) { return 0; }",
            text=True,
            check=True,
        )

    def remove_disks(self) -> None:
        for data in [*self.folder.glob("n*/disk/data"), *self.folder.glob("n*/copy"), self.folder / "home"]:
            shutil.rmtree(data, ignore_errors=True)
        for disk in filter(os.path.ismount, self.folder.glob("n*/disk")):
            subprocess.run(["umount", disk], check=False)
            disk.with_name("image").unlink(missing_ok=True)

    def run(self, binary: str, *args: object, cwd: Path | None = None) -> Any:
        done = subprocess.run([binary, *map(str, args), "--json"], env=self.env, cwd=cwd or self.folder,
                              capture_output=True, text=True, check=False)  # fmt: skip
        if done.returncode:
            raise RuntimeError(f"`{' '.join(map(str, args))}` exited {done.returncode}: {done.stderr}")
        return json.loads(done.stdout or "null")

    def found(self, binary: str, clients: Sequence[str], count: int, members: int, port: int) -> Access:
        for wanted in range(port, port + 3 * count):
            try:
                socket.create_server(("127.0.0.1", wanted)).close()
            except OSError:
                raise SystemExit(f"port {wanted} is taken") from None
        self.nodes = [Node(self, index, port + 3 * index, binary) for index in range(count)]
        self.run(binary, "key", "new", "steward")
        cards = [node.folder / "card.toml" for node in self.nodes]
        found = self.run(
            binary,
            "network",
            "found",
            *cards,
            "--stewards",
            "steward",
            "--no-tickets",
            "--members",
            members,
            *self.flags,
        )
        for node in self.nodes:
            shutil.copy(self.folder / "network.bin", node.folder)
            self.run(binary, "profile", "add", "main", "--network", found["network"], "--key", "steward",
                     "--node", f"http://127.0.0.1:{node.port}")  # fmt: skip
            node.start()
        self.run(binary, "profile", "use", "main")
        self.run(binary, "network", "open", "--timeout", "60s")
        ports = tuple(node.port for node in self.nodes)
        return Access(bytes.fromhex(found["network"]), ports, self.folder / "home", tuple(clients))

    def close(self) -> None:
        for node in self.nodes:
            node.stop()
        shutil.rmtree(self.notes, ignore_errors=True)

    def leaders(self) -> list[tuple[Node, Json]]:
        statuses = [(node, node.admin("/status") or {}) for node in self.nodes if node.child]
        return [(node, seat) for node, status in statuses for seat in status.get("replicas", ()) if seat["leads"]]

    def keep_statuses(self) -> None:
        for node in self.nodes:
            (node.folder / f"status-{time.monotonic():.0f}.json").write_text(json.dumps(node.admin("/status")))

    def trouble(self) -> str | None:
        """Why the network is not whole: every member of every committee holds a seat that counts and is level."""
        led = self.leaders()
        if not led:
            return "no leader"
        seats: dict[tuple[str, str], Json] = {}
        for node in self.nodes:
            if not (status := node.admin("/status")):
                return f"{node.name} does not answer"
            seats |= {(node.key, seat["committee"]): seat for seat in status["replicas"]}
        names = {node.key: node.name for node in self.nodes}
        for (key, committee), seat in seats.items():
            if key in seat["members"] and committee not in {seat["committee"] for _, seat in led}:
                return f"{committee} has no leader: {names[key]} has {seat}"
        for node, leader in led:
            if leader["outgoing"] or leader["learners"]:
                return f"{leader['committee']} is moving: {node.name} has {leader}"
            for key in leader["members"]:
                seat = seats.get((key, leader["committee"]), {})
                if not seat or seat["gated"] or seat["catching_up"] or seat["applied"] < leader["commit"]:
                    return f"{leader['committee']} waits for {names[key]}, which has {seat}. {node.name} has {leader}"
        return None

    def wait_until_whole(self, seconds: float) -> str | None:
        end = time.monotonic() + seconds
        while (why := self.trouble()) and time.monotonic() < end:
            time.sleep(0.15)
        return why
