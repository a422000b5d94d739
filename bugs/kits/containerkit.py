"""Two TypeScript programs in different containers, which save the places of different lots under one name in one folder."""

from operatorkit import *

SAVER = """
const reader = await client.read("LOT", { from: "next", follow: true, savedAs: "ledger" });
console.log("ready");
await new Promise((go) => process.stdin.once("data", go));
await reader.save();
console.log("saved");
"""
AGAIN = """
for await (const entry of await client.read("LOT", { from: "next", savedAs: "ledger" })) console.log(entry.text);
client.close();
"""


def start(net, lot, body, **how):
    store = f'store: files.folderStore("{net.home}/store")'
    return node_program(net, [node.url for node in net.nodes], body.replace("LOT", lot), store, **how)


class Saver:
    def __init__(self, net, lot):
        self.net, self.lot = net, lot
        net.create(lot)
        contained = net.home / f"bin-{lot}"
        contained.mkdir()
        (contained / "node").write_text(f'#!/bin/sh\nexec unshare -pf --kill-child {shutil.which("node")} "$@"\n')
        (contained / "node").chmod(0o755)
        self.container = start(net, lot, SAVER, env={"PATH": f"{contained}:{os.environ['PATH']}"})
        self.said = collect(self.container.stdout)
        wait(lambda: self.said, 30) or setup_failed("a program did not start")
        self.pid = int(Path(f"/proc/{self.container.pid}/task/{self.container.pid}/children").read_text())

    def slow(self, call, delay, *only):
        """Delays a system call, until the process that this returns is ended."""
        rules = ["-e", f"trace={call}", "-e", f"inject={call}:{delay}", *only]
        self.net.children.append(subprocess.Popen(["strace", "-qf", "-o", "/dev/null", *rules, "-p", str(self.pid)]))
        time.sleep(2)
        return self.net.children[-1]

    def save(self):
        self.container.stdin.write("\n"), self.container.stdin.flush()

    def has_saved(self):
        return "saved" in self.said

    def save_until_flush(self):
        """Leaves the program in the middle of a save, with the lock. Returns what holds up its flush."""
        disk = self.slow("fsync", "delay_enter=100000000")
        self.save()
        wait(lambda: list(self.net.home.glob("store/**/*.tmp")), 10) or setup_failed("the save did not start")
        return disk


def judge(net, savers):
    """Once all have saved, each restarts and must get a bid that came meanwhile."""
    wait(lambda: all(saver.has_saved() for saver in savers), 60) or setup_failed("the saves did not end")
    got = {}
    for saver in savers:
        saver.container.kill()
        net.ok("write", saver.lot, "the winning bid")
        got[saver.lot] = start(net, saver.lot, AGAIN).stdout.read().split("\n")[:-1]
    return not all(got.values()), f"both saves were confirmed, and the restarted readers got {got}"
