"""A small real network in network and mount namespaces of its own. It needs root."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from itertools import product
from pathlib import Path

CONTROL = "--control" in sys.argv
INSIDE = "RECORD_MINIKIT_INSIDE"


def call(port, path, body=None, headers={}, patience=5):
    """The status and the JSON, or (0, {})."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=patience)
    try:
        connection.request("GET" if body is None else "POST", path, body, headers)
        reply = connection.getresponse()
        text = reply.read()
        return reply.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def until(what, condition, seconds=30):
    end = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > end:
            raise RuntimeError(f"gave up waiting until {what}")
        time.sleep(0.05)
    return found


class Node:
    def __init__(self, net, index, site, repair, small_disk):
        self.net, self.name, self.host, self.child, self.clock = net, f"n{index}", f"127.0.1.{index + 1}", None, 0
        self.port, self.folder = 14001 + 3 * index, net.folder / f"n{index}"
        self.url, self.data = f"http://127.0.0.1:{self.port}", self.folder / "disk" / "data"
        (self.folder / "disk").mkdir(parents=True)
        if small_disk:
            net.mount(self.folder / "disk")
        net.run("key", "new", f"op{index}")
        self.key = net.run("node", "init", "--name", self.name, "--site", site, "--operator", f"op{index}", "--data", "disk/data",
                           "--notes", net.folder / "notes" / self.name, "--peers-listen", f"{self.host}:{self.port - 1}",
                           "--clients-listen", f"127.0.0.1:{self.port}", "--clients-advertise", self.url,
                           "--admin-listen", f"127.0.0.1:{self.port + 1}", cwd=self.folder)["key"]  # fmt: skip
        config = self.folder / "node.toml"
        text = config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{self.host}"\n')
        config.write_text(text.replace("[repair]\n", f"[repair]\n{repair}\n"))

    def start(self, *flags):
        env = dict(self.net.env)
        if self.clock:
            env |= {"LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": f"{self.clock:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip
        with (self.folder / "log").open("ab") as log:
            command = [self.net.binary, "node", "run", "--config", "node.toml", *flags]
            self.child = subprocess.Popen(command, cwd=self.folder, env=env, stdout=log, stderr=log)

    def send(self, number):
        self.child.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        if child := self.child:
            self.child = None
            child.send_signal(number), child.wait()
            for name in (f"faketime_shm_{child.pid}", f"sem.faketime_sem_{child.pid}"):
                Path("/dev/shm", name).unlink(missing_ok=True)

    def lose_notes(self):
        shutil.rmtree(self.net.folder / "notes" / self.name, ignore_errors=True)

    def leave_free(self, mib):
        size = shutil.disk_usage(self.folder / "disk").used + (mib << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", self.folder / "disk"], check=True)

    def slow_checkpoints(self, seconds):
        """A disk fault: each flush of the index's list of tables takes this long, until the strace is ended."""
        command = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(self.child.pid), "-P", self.data / "tables" / "0000000000.draft",
                   "-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={seconds}s"]  # fmt: skip
        self.net.helpers.append(tracer := subprocess.Popen(command, stderr=subprocess.DEVNULL))
        return tracer

    def replica(self, committee):
        return next((seat for seat in self.status().get("replicas", ()) if seat["committee"] == committee), {})

    def status(self):
        return call(self.port + 1, "/status", patience=1)[1] if self.child else {}

    def admin(self, path, body):
        headers = {
            "Content-Type": "application/json",
            "Authorization": "Bearer " + (self.data / "admin.token").read_text().strip(),
        }
        return call(self.port + 1, path, json.dumps(body), headers)

    def log(self):
        return (self.folder / "log").read_text(errors="replace")


class Net:
    def __init__(self):
        self.binary, self.nodes, self.mounts, self.helpers = os.environ["KEELWAY_BIN"], [], [], []
        self.folder = Path(tempfile.mkdtemp(prefix="record-"))
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("KEELWAY_")} | {
            "KEELWAY_HOME": str(self.folder / "home")
        }
        (self.folder / "notes").mkdir(), self.mount(self.folder / "notes")

    def mount(self, path):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=755", "disk", path], check=True)
        self.mounts.append(path)

    def command(self, *args, cwd=None, stdin=""):
        return subprocess.run(
            [self.binary, *map(str, args)],
            env=self.env,
            cwd=cwd or self.folder,
            input=stdin,
            capture_output=True,
            text=True,
        )

    def run(self, *args, cwd=None):
        done = self.command(*args, "--json", cwd=cwd)
        if done.returncode:
            raise RuntimeError(f"`{' '.join(map(str, args))}` exited {done.returncode}: {done.stdout}{done.stderr}")
        return json.loads(done.stdout or "null")

    def found(self, count=3, members=3, sites=None, repair="balance = false", small_disks=False, clocks={}):
        self.nodes = [Node(self, i, sites[i] if sites else f"s{i}", repair, small_disks) for i in range(count)]
        self.run("key", "new", "steward")
        cards = [node.folder / "card.toml" for node in self.nodes]
        self.id = self.run("network", "found", *cards, "--stewards", "steward", "--no-tickets", "--members", members)[
            "network"
        ]
        for index, node in enumerate(self.nodes):
            shutil.copy(self.folder / "network.bin", node.folder)
            self.run("profile", "add", "main", "--network", self.id, "--key", "steward", "--node", node.url)
            node.clock = clocks.get(index, 0)
            node.start()
        self.run("profile", "use", "main"), self.run("network", "open", "--timeout", "60s")
        return self.nodes

    def seat(self, ns):
        """The leader of the namespace's committee and its replica's status, or None."""

        def covers(seat):
            digits, bits = seat["committee"].split("/")
            return int(ns, 16) >> 256 - int(bits) == int(digits.ljust(64, "0"), 16) >> 256 - int(bits)

        seats = [
            (node, seat)
            for node in self.nodes
            for seat in node.status().get("replicas", ())
            if seat["leads"] and covers(seat)
        ]
        return max(seats, key=lambda one: (int(one[1]["committee"].split("/")[1]), one[1]["term"]), default=None)

    def place(self, ns, nodes):
        """Moves the namespace's committee to these nodes, and has the first lead it."""

        def is_there():
            if not (found := self.seat(ns)):
                return False
            leader, seat = found
            if seat["outgoing"] or seat["learners"]:
                return False
            if set(seat["members"]) != {node.key for node in nodes}:
                leader.admin("/move", {"committee": seat["committee"], "nodes": [node.key for node in nodes]})
            elif leader is not nodes[0]:
                leader.admin("/transfer", {"committee": seat["committee"], "to": nodes[0].key})
            else:
                return seat["committee"]
            time.sleep(0.3)

        return until("the committee is placed", is_there)

    def cut(self, left=(), right=(), both_ways=True, more=""):
        """Replaces the cuts between peers. Clients are never cut."""
        pairs = [pair for a, b in product(left, right) if a is not b for pair in ((a, b), (b, a))[: 1 + both_ways]]
        rules = "".join(f"-A INPUT -s {a.host} -d {b.host} -j DROP\n" for a, b in pairs)
        subprocess.run(["iptables-restore"], input=f"*filter\n{rules}{more}COMMIT\n", text=True, check=True)

    def close(self):
        for helper in self.helpers:
            helper.kill(), helper.wait()
        for node in self.nodes:
            node.stop()
        for path in self.mounts:
            subprocess.run(["umount", path])
        shutil.rmtree(self.folder, ignore_errors=True)


def main(scene):
    """`scene(net)` returns whether the fault stands, and its finding."""
    if os.environ.get(INSIDE) != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {INSIDE: str(os.getpid())})
    (
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2)),
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(2)),
        signal.alarm(170),
    )
    net = None
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        net = Net()
        code, finding = scene(net)
    except BaseException as error:
        traceback.print_exc()
        code, finding = 2, f"set-up failed: {error!r}"
    if net:
        net.close()
    print(finding, flush=True)
    os._exit(int(code))
