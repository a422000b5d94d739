"""The faults, several at once in each bout. A bout loses one disk at most, and ends when the network is whole again.

It runs in network and mount namespaces of its own. Each node has its own loopback address for peers, where iptables
cuts it off, and with `--full-disks` its own tmpfs, whose size is changed.
"""

import random
import shutil
import signal
import subprocess
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import permutations, product
from time import monotonic, sleep

from cluster import Cluster, Node, call
from record import Outage, Weather
from wire import covers, prefix

PROGRESS_S = 60
HELP_AFTER_S = 8
CALM_S = 7
PROCESS = ("kill", "freeze", "terminate", "reboot", "lag", "storm", "blackout")
DISK = ("restore", "wipe", "deposed")
LINK = ("split", "one_way", "bridge", "tangle", "flap", "chase", "lossy", "resets")
OTHER = ("drain", "full", "full", "clock", "slow")
NAMES = (*PROCESS, *DISK, *LINK, *OTHER)


def both_ways(left: Iterable[Node], right: Iterable[Node]) -> list[tuple[Node, Node]]:
    return [pair for a, b in product(left, right) if a is not b for pair in ((a, b), (b, a))]


class Nemesis:
    def __init__(self, cluster: Cluster, weather: Weather, seed: int, members: int, binary: str, moves: float) -> None:
        self.cluster, self.nodes, self.weather, self.members, self.binary = (
            cluster,
            cluster.nodes,
            weather,
            members,
            binary,
        )
        self.rng, self.moves = random.Random(seed), moves
        self.counts: Counter[str] = Counter()
        self.moving, self.done, self.lock = threading.Event(), threading.Event(), threading.Lock()
        self.taken: set[Node] = set()
        self.rules: dict[int, list[str]] = {}
        self.drained: list[str] = []  # The command that undoes the last drain.
        self.wiped, self.squeezed, self.calm_share = False, False, 0.0

    def note(self, what: str) -> None:
        with (self.cluster.folder / "faults").open("a") as file:
            print(f"{monotonic():.3f} {what}", file=file)

    def pause(self, most: float = 2.5) -> None:
        sleep(self.rng.uniform(0.1, most))

    def rest(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.nodes if node not in nodes]

    def committee(self) -> list[Node]:
        """Mostly the busy namespace's members, the leader first."""
        busy, led = self.cluster.folder / "busy", self.cluster.leaders()
        if busy.exists() and self.rng.random() < 0.7:
            led = sorted(
                (one for one in led if covers(one[1]["committee"], busy.read_text() or "00")),
                key=lambda one: int(one[1]["committee"].split("/")[1]),
            )[-1:]
        if not led:
            return self.rng.sample(self.nodes, self.members)
        leader, seat = self.rng.choice(led)
        followers = [node for node in self.nodes if node.key in seat["members"] and node is not leader]
        return [leader, *self.rng.sample(followers, len(followers))]

    @contextmanager
    def some(self, what: str, most: int, among: list[Node] | None = None) -> Iterator[list[Node]]:
        """Nodes whose processes no other fault is working on."""
        pool = among or (self.committee() if self.rng.random() < 0.7 else self.nodes)
        with self.lock:
            free = [node for node in pool if node not in self.taken]
            nodes = free if among else self.rng.sample(free, min(self.rng.randint(1, most), len(free)))
            self.taken |= set(nodes)
        self.note(f"  {what} " + " ".join(node.name for node in nodes))
        try:
            yield nodes
        finally:
            self.note(f"  end of {what} " + " ".join(node.name for node in nodes))
            with self.lock:
                self.taken -= set(nodes)

    def restart(self, nodes: list[Node], reboot: bool, down_s: float = 2.5) -> None:
        for node in nodes:
            node.send(signal.SIGSTOP)
        for node in nodes:
            node.cut_power() if reboot and self.cluster.loop_disks else node.stop()
            if reboot:
                node.lose_notes()
        for node in nodes:
            self.pause(down_s / len(nodes))
            node.start()

    def kill(self) -> None:
        with self.some("kill", 2) as nodes:
            self.restart(nodes, reboot=False)

    def reboot(self) -> None:
        with self.some("reboot", 3) as nodes:
            self.restart(nodes, reboot=True)

    def blackout(self) -> None:
        with self.some("blackout", 0, self.rng.sample(self.nodes, len(self.nodes))) as nodes:
            self.restart(nodes, reboot=True)

    def terminate(self) -> None:
        with self.some("terminate", 2) as nodes:
            for node in nodes:
                node.wait_until_up()
                node.stop(signal.SIGTERM)
                self.pause(1)
                node.start()

    def freeze(self) -> None:
        with self.some("freeze", 2) as nodes:
            for node in nodes:
                node.freeze()
            self.pause(4)
            for node in nodes:
                node.send(signal.SIGCONT)

    def lag(self) -> None:
        """A node is away for long enough to return behind trims, deletions and moves."""
        with self.some("lag", 1) as nodes:
            self.restart(nodes, reboot=self.rng.random() < 0.5, down_s=10)

    def storm(self) -> None:
        for _ in range(6):
            with self.some("storm", 1) as nodes:
                if nodes and self.rng.random() < 0.5:
                    nodes[0].freeze(), self.pause(0.8), nodes[0].send(signal.SIGCONT)
                else:
                    self.restart(nodes, reboot=self.rng.random() < 0.5, down_s=0.3)
            self.pause(0.7)

    def put_back(self, node: Node) -> None:
        """From a copy that may be many bouts old."""
        if not (node.folder / "copy").exists():
            node.wait_until_up(), node.stop(), node.copy("disk/data", "copy"), node.start()
            sleep(3)
        node.stop()
        node.copy("copy", "disk/data")
        if self.rng.random() < 0.5:
            node.lose_notes()
        if self.rng.random() < 0.3:
            shutil.rmtree(node.folder / "copy")

    def restore(self) -> None:
        with self.some("restore", 1) as nodes:
            for node in nodes:
                self.put_back(node), node.start()
                if self.rng.random() < 0.4:
                    self.pause(1), self.restart([node], reboot=self.rng.random() < 0.5, down_s=0.5)

    def deposed(self) -> None:
        """A restored member meets only a leader that the others have left."""
        leader, follower = self.committee()[:2]
        with self.some("restore beside a deposed leader", 0, [follower]) as nodes:
            for node in nodes:
                self.put_back(node)
                node.start()
                self.pause(0.6)
                self.cut(
                    both_ways([leader, node], self.rest([leader, node]))
                    if self.rng.random() < 0.5
                    else both_ways([leader], self.rest([node]))
                )
                self.pause(3)

    def wipe(self) -> None:
        """A node returns with a new disk, and may be killed while it copies."""
        with self.some("wipe", 1) as nodes:
            for node in nodes:
                node.stop()
                shutil.rmtree(node.folder / "disk/data"), shutil.rmtree(node.folder / "copy", ignore_errors=True)
                self.wiped = True
                node.flush()
                self.pause(1), node.start("--new-disk"), node.wait_until_up()
                if self.rng.random() < 0.5:
                    self.pause(0.6), self.restart([node], reboot=self.rng.random() < 0.5, down_s=0.5)

    def cut(self, pairs: Iterable[tuple[Node, Node]], how: str = "-j DROP") -> None:
        """Replaces this thread's rules: what each pair's first sends to its second is dropped."""
        pairs = list(pairs)
        with self.lock:
            if not pairs and not self.rules.get(threading.get_ident()):
                return
            self.note(f"  cut {how} " + " ".join(f"{a.name}>{b.name}" for a, b in pairs))
            self.rules[threading.get_ident()] = [f"-A INPUT -s {a.host} -d {b.host} {how}\n" for a, b in pairs]
            rules = "".join(rule for rules in self.rules.values() for rule in rules)
            subprocess.run(["iptables-restore"], input=f"*filter\n{rules}COMMIT\n", text=True, check=True)

    def split(self) -> None:
        side = self.committee()[: self.rng.randint(1, self.members // 2)] + self.rng.sample(
            self.nodes, self.rng.randint(0, 2)
        )
        self.cut(both_ways(side, self.rest(side))), self.pause(6)

    def one_way(self) -> None:
        node, way = self.rng.choice(self.committee()[:2]), self.rng.choice((1, -1))
        self.cut((node, other)[::way] for other in self.rest([node])), self.pause(5)

    def bridge(self) -> None:
        """The leader loses some followers, or a member loses all who are no members."""
        members = self.committee()
        lost = (
            both_ways(members[:1], members[2:])
            if self.rng.random() < 0.5
            else both_ways([self.rng.choice(members)], self.rest(members))
        )
        self.cut(lost), self.pause(6)

    def tangle(self) -> None:
        for _ in range(3):
            self.cut(pair for pair in permutations(self.nodes, 2) if self.rng.random() < 0.15), self.pause(2.5)

    def flap(self) -> None:
        side = self.committee()[: self.rng.randint(1, 2)]
        for _ in range(7):
            self.cut(both_ways(side, self.rest(side))), self.pause(0.8), self.cut(()), self.pause(0.6)

    def chase(self) -> None:
        for _ in range(6):
            self.cut(both_ways(self.committee()[:1], self.nodes)), sleep(self.rng.uniform(0.4, 1))

    def lossy(self) -> None:
        (
            self.cut(
                both_ways(self.committee()[-2:], self.nodes), "-m statistic --mode random --probability 0.05 -j DROP"
            ),
            self.pause(6),
        )

    def resets(self) -> None:
        how = "-p tcp -m statistic --mode random --probability 0.002 -j REJECT --reject-with tcp-reset"
        self.cut(both_ways(self.committee(), self.nodes), how), self.pause(6)

    def drain(self) -> None:
        node = self.rng.choice(self.committee())
        for undo in ([], ["--undo"]):
            self.note(f"  drain {node.name} {undo}")
            command = [self.binary, "node", "drain", node.name, *undo, "--key", f"op{node.name[1:]}", "--timeout", "4s"]
            self.drained = command
            subprocess.run(command, env=self.cluster.env, capture_output=True, check=False)
            self.pause(5 if not undo else 0.2)

    def full(self) -> None:
        """Below the reserve, or below half of it. Never so full that a flush fails."""
        if self.cluster.small_disks:
            nodes = self.committee()[:: self.rng.choice((1, -1))][: self.rng.randint(1, self.members)]
            for node in nodes:
                self.note(f"  {node.name} has {(free := self.rng.choice((480, 240)))} MiB free")
                node.leave_free(free)
            sleep(self.rng.uniform(3, 9))
            for node in nodes:
                node.leave_free(4000)
                self.note(f"  {node.name} has room"), self.pause(0.7)

    def slow(self) -> None:
        """Checkpoints, or all flushes, are slow on some members, by strace. That holds births and catch-ups open."""
        tracers = []
        for node in self.committee()[:: self.rng.choice((1, -1))][: self.rng.randint(1, 2)]:
            only, ms = self.rng.choice(
                [(["-P", node.folder / "disk/data/tables/0000000000.draft"], self.rng.randint(300, 3000))] * 2
                + [([], self.rng.randint(20, 300))]
            )
            if child := node.child:
                self.note(f"  {node.name} takes {ms} ms for {'a checkpoint' if only else 'a flush'}")
                command = [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(child.pid),
                    *only,
                    "-e",
                    "trace=fdatasync",
                    "-e",
                    f"inject=fdatasync:delay_enter={ms}ms",
                ]
                tracers.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        sleep(self.rng.uniform(4, 9))
        for tracer in tracers:
            tracer.kill(), tracer.wait()

    def squeeze(self) -> None:
        """Disks fill one by one, and stay full when the bout's other faults have ended. See `probe`."""
        if self.cluster.small_disks:
            for node in self.rng.sample(self.nodes, self.rng.randint(1, len(self.nodes))):
                self.note(f"  {node.name} has {(free := self.rng.choice((480, 240, 240)))} MiB free, and stays so")
                node.leave_free(free), self.pause(1.5)
            sleep(6)
            self.squeezed = True

    def probe(self, after: str) -> None:
        """With full disks and no other fault, every namespace is still served, through any node."""
        began, names = monotonic(), set((self.cluster.folder / "namespaces").read_text().split())
        unread = list(names)
        while unread and monotonic() < began + 30:
            with ThreadPoolExecutor(32) as pool:
                answers = list(
                    pool.map(lambda ns: call(self.rng.choice(self.nodes).port, f"/v1/ns/{ns}?timeout=1s"), unread)
                )
            unread = [ns for ns, answer in zip(unread, answers) if not answer]
        self.note(f"{len(unread)} of {len(names)} unread with full disks after {monotonic() - began:.1f} s")
        self.counts["namespaces probed with full disks"] += len(names)
        if unread:
            self.cluster.problems.append(
                (
                    "full-disks-serve-reads",
                    f"after {after} at {began:.3f}: {len(unread)} of {len(names)}, such as {unread[:3]}",
                )
            )
            self.cluster.keep_statuses()
        for node in self.nodes:
            node.leave_free(4000)

    def clock(self) -> None:
        """Always the first node, so it is a minority of every committee. Its clock stays wrong until the next step."""
        if self.cluster.faketime:
            seconds = self.rng.choice((-86_400, -3600, -40, -8, 8, 25, 3600, 86_400, 0))
            self.note(f"  clock of n0 {seconds:+} s"), self.nodes[0].set_clock(seconds)
            if self.rng.random() < 0.7:
                with self.some("restart", 0, self.nodes[:1]) as nodes:
                    self.restart(nodes, reboot=False, down_s=0.3)

    def outage(self) -> None:
        """In a whole network, a committee's majority freezes. It must give out no numbers, and the others must go on."""
        before = {seat["committee"]: seat for _, seat in self.cluster.leaders()}
        nodes = (members := self.committee())[: len(members) // 2 + 1]
        self.note("outage " + " ".join(node.name for node in nodes))
        for node in nodes:
            node.freeze()
        began = monotonic()
        sleep(5)
        outage = Outage(began, monotonic(), [self.nodes.index(node) for node in nodes], {})
        if not all(node.is_frozen() for node in nodes):
            raise RuntimeError("something else has woken a frozen node, as the end of the shell that started this does")
        for node in nodes:
            node.send(signal.SIGCONT)
        self.cluster.wait_until_whole(PROGRESS_S)
        for _, seat in self.cluster.leaders():
            unmoved = before.get(seat["committee"], {}).get("generation") == seat["generation"] and not seat["outgoing"]
            running = len(set(seat["members"]) - {node.key for node in nodes})
            outage.has_majority[seat["committee"]] = 2 * running > len(seat["members"]) if unmoved else None
        self.weather.outages.append(outage)

    def cold_start(self) -> None:
        """In a whole network, a committee's majority reboots while a member is away. It must wait for that member."""
        before = {seat["committee"]: seat for _, seat in self.cluster.leaders()}
        away, *rebooted = members = self.rng.sample(members := self.committee(), len(members))
        self.note(f"cold start of {' '.join(node.name for node in rebooted)} without {away.name}")
        for node in members:
            node.freeze()
        away.stop()
        self.restart(rebooted, reboot=True, down_s=0.5)
        began = monotonic()
        sleep(6)
        outage = Outage(began, monotonic(), [self.nodes.index(node) for node in members], {}, check="cold-start")
        away.start()
        self.heal("a cold start")
        self.counts["fault cold_start"] += 1
        for _, seat in self.cluster.leaders():
            unmoved = before.get(seat["committee"], {}).get("generation") == seat["generation"] and not seat["outgoing"]
            count = lambda nodes: 2 * sum(node.key in seat["members"] for node in nodes) > len(seat["members"])  # noqa: E731
            waits = away.key in seat["members"] and count(rebooted)
            outage.has_majority[seat["committee"]] = (
                False if unmoved and waits else True if unmoved and count(self.rest(members)) else None
            )
        self.weather.outages.append(outage)

    def move_once(self) -> None:
        rng, listing = self.rng, self.cluster.folder / "namespaces"
        if not listing.exists() or not (names := listing.read_text().split()):
            return
        ns = rng.choice(names[-300:])
        seats = [(node, seat) for node, seat in self.cluster.leaders() if covers(seat["committee"], ns)]
        if not seats:
            return
        leader, seat = max(seats, key=lambda one: int(one[1]["committee"].split("/")[1]))
        committee, targets = seat["committee"], rng.sample(self.nodes, self.members)
        if self.cluster.one_site:
            targets = [*self.nodes[:2], *rng.sample(self.nodes[2:], self.members - 2)]
        kind, bits = rng.choice(("move", "move", "move", "carve", "transfer", "transfer")), int(committee.split("/")[1])
        if kind == "carve":
            body = {"prefix": prefix(ns, 256 if rng.random() < 0.1 else min(bits + rng.randint(1, 2), 256))}
        else:
            body = {"committee": committee} | ({"nodes": [node.key for node in targets]} if kind == "move" else {})
        if leader.admin(f"/{kind}", body) is not None:
            self.counts[f"{kind}s begun"] += 1
            self.note(
                f"  {kind} {ns[:12]} in {committee[:12]} at {leader.name} {body.get('prefix') or [node.name for node in targets]}"
            )

    def keep_moving(self) -> None:
        while self.moves and not self.done.wait(self.rng.uniform(0, 2 / self.moves)):
            if self.moving.is_set():
                self.move_once()

    def heal(self, after: str) -> bool:
        """`vouch` is for a bout that wiped a disk, where the guide allows that it is needed."""
        began = monotonic()
        for node in self.nodes:
            if node.child and node.child.poll() is not None:
                node.stop()
                node.start()
        if self.cluster.wait_until_whole(HELP_AFTER_S):
            self.note("  the clock is put right" + ", and vouch" * self.wiped)
            self.counts["vouches"] += self.wiped
            self.nodes[0].set_clock(0)
            for node in self.nodes * self.wiped:
                node.admin("/vouch", {})
        if why := self.cluster.wait_until_whole(PROGRESS_S):
            self.cluster.problems.append(("progress", f"not whole {PROGRESS_S} s after {after} at {began:.3f}: {why}"))
            self.cluster.keep_statuses()
        self.note(f"whole after {monotonic() - began:.1f} s" if not why else "NOT WHOLE")
        self.wiped = False
        command, self.drained = self.drained, []
        if command and not why:
            subprocess.run(command, env=self.cluster.env, capture_output=True, check=False)
        return not why

    def count_relayed(self) -> None:
        counters = [(node.admin("/status") or {}).get("counters", {}) for node in self.nodes]
        for name in ("relayed_pages", "relays_replaced", "busy_answers", "writes_held", "batches_rejected"):
            self.counts[f"most {name}"] = max(self.counts[f"most {name}"], sum(one.get(name, 0) for one in counters))

    def play(self, name: str) -> None:
        self.pause(2)
        try:
            getattr(self, name)()
        finally:
            self.cut(())
        self.counts[f"fault {name}"] += 1

    def run(self, seconds: float, names: list[str], at_once: int) -> None:
        mover = threading.Thread(target=self.keep_moving, daemon=True)
        mover.start()
        began, deck = monotonic(), list[str]()
        try:
            while monotonic() - began < seconds:
                self.moving.set()
                hand: list[str] = []
                for _ in range(self.rng.randint(min(2, at_once), at_once)):
                    deck = deck or self.rng.sample(names, len(names))
                    name = deck.pop()
                    if not (name in DISK and set(hand) & set(DISK) or name in (*OTHER[:4], "squeeze") and name in hand):
                        hand.append(name)
                self.note(" + ".join(hand))
                threads = [threading.Thread(target=self.play, args=[name]) for name in hand]
                [thread.start() for thread in threads], [thread.join() for thread in threads]
                self.moving.clear()
                self.count_relayed()
                if self.squeezed:
                    self.squeezed = False
                    self.probe(" + ".join(hand))
                if not self.heal(" + ".join(hand)):
                    return
                if self.rng.random() < self.calm_share:
                    calm = monotonic()
                    self.note("calm"), sleep(CALM_S)
                    self.weather.calms.append((calm, monotonic()))
                if self.rng.random() < 0.08:
                    self.outage()
                elif self.rng.random() < 0.15:
                    paused = monotonic()
                    self.cold_start()
                    began += monotonic() - paused  # It takes no time from the other faults.
        finally:
            self.done.set()
            mover.join()
            self.nodes[0].set_clock(0)

    def pass_leadership(self, turn: int) -> None:
        """Over as many turns as there are members, each member's own copy gets to answer."""
        for node, seat in self.cluster.leaders():
            heir = sorted(seat["members"])[turn % len(seat["members"])]
            if heir != node.key:
                node.admin("/transfer", {"committee": seat["committee"], "to": heir})
        sleep(0.5)
