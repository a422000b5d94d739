"""Whatever a group goes past must have reached its sink, or be in its dead letters.

Commands and TypeScript programs share a group, and keep being killed and frozen, as does a node. Their sinks reject some
lines always, and any batch now and then. Two lots keep being trimmed, and all close. With --control nothing is killed.
"""

import random
import threading

from decreekit import *

LOTS, SECONDS = 8, 40
SINK = """
lines=$(cat)
case $(($(od -An -N1 -tu1 /dev/urandom) % 24)) in 0) exit 75;; 1) exit 1;; esac
case $lines in *poison*) exit 1;; esac
printf '%s\\n' "$lines" > "taken/.$$" && mv "taken/.$$" "taken/$(date +%s%N)-$$"
"""
PROGRAM = """
import { renameSync, writeFileSync } from "node:fs";
const [folder, app, deadLetter] = process.argv.slice(1);
const { connect } = await import(`${folder}/dist/src/index.js`);
const client = await connect(await (await import(`${folder}/dist/src/node.js`)).profile());
const rules = { tries: 2, deadLetter, skipTrimmed: true, closes: true, onError: () => {} };
const worker = await client.join("books", { app, follow: true, leaseMs: 1000, ...rules });
for await (const { entries, notices } of worker) {
  const lines = entries.map(({ ns, seq, kind, text }) => ({ ns, seq, kind, data: text }));
  const told = (kind) => notices.filter((notice) => notice.kind === kind);
  const text = [...told("missed"), ...lines, ...told("closed")].map((line) => JSON.stringify(line)).join("\\n");
  if (text.includes("poison") || (text && Math.random() < 0.04)) worker.reject("it is bad");
  else if (text) {
    writeFileSync(`taken/.${process.pid}`, text);
    renameSync(`taken/.${process.pid}`, `taken/${Date.now()}999999-${process.hrtime.bigint()}`);
  }
}
"""
PIPE = ["pipe", "--app", "house", "--group", "books", "--exec", SINK, "--lease", "1s", "--tries", "2"]
PIPE += ["--dead-letter", "dead", "--skip-trimmed", "--closes"]


def numbers(line):
    return range(line["first"] if line["kind"] == "missed" else line["seq"], line["seq"] + 1)


def bid(net, lot, is_trimmed, until):
    while time.monotonic() < until:
        lines = ["poison" if random.random() < 0.01 else "bid" for _ in range(random.choice([1, 5, 60]))]
        saved = [one["seq"] for one in net.run("write", lot, "--lines", stdin="\n".join(lines))[1] if one["seq"]]
        if is_trimmed and saved and random.random() < 0.3:
            net.run("ns", "trim", lot, "--below", random.choice(saved))
        time.sleep(random.random())
    net.ok("ns", *random.choice([("close", lot), ("set", lot, "--close-at", "1s")]), "--timeout", "60s")


def start_worker(net, house, dead):
    quietly = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    if random.random() < 0.5:
        return net.spawn(*PIPE, "--follow", **quietly)
    words = ["node", "--input-type=module", "-e", PROGRAM, os.environ["KEELWAY_TS"], house, dead]
    net.children.append(subprocess.Popen(words, env=net.env, cwd=net.home))
    return net.children[-1]


with Network(3, THREE, STILL) as net:
    (net.home / "taken").mkdir()
    lots = [net.create(f"lot{number}", "--app", "house") for number in range(LOTS)]
    house, dead = net.ok("ns", "show", "house")[0]["ns"], net.create("dead")
    net.ok(*PIPE)
    until = time.monotonic() + SECONDS
    bidders = [threading.Thread(target=bid, args=(net, lot, lot in lots[:2], until)) for lot in lots]
    workers = [start_worker(net, house, dead) for _ in range(3)]
    for bidder in bidders:
        bidder.start()
    while any(bidder.is_alive() for bidder in bidders):
        time.sleep(1 + random.random())
        at, luck = random.randrange(len(workers)), random.random()
        all(worker.poll() is None for worker in workers) or finish(True, "a worker that follows has ended by itself")
        if CONTROL:
            continue
        if luck < 0.3:
            workers[at].send_signal(signal.SIGSTOP), time.sleep(2), workers[at].send_signal(signal.SIGCONT)
        elif luck < 0.4:
            (node := random.choice(net.nodes)).stop(signal.SIGKILL), node.start()
        else:
            workers[at].send_signal(random.choice([signal.SIGKILL, signal.SIGTERM]))
            workers[at] = start_worker(net, house, dead)
    time.sleep(3)
    for worker in workers:
        worker.kill()
    time.sleep(2)
    net.ok(*PIPE, "--timeout", "60s", limit=240)
    files = sorted((net.home / "taken").glob("[0-9]*"))
    taken = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    letters = [json.loads(entry["data"]) for entry in net.ok("read", "dead") if entry["kind"] == "data"]
    wrong = []
    for lot in lots:
        told, own = ([one for one in some if one["ns"] == lot] for some in (taken, letters))
        done = {seq for one in (*told, *own) if one["kind"] not in ("closed", "missed") for seq in numbers(one)}
        missed = {seq for one in own if one["kind"] == "missed" for seq in numbers(one)}
        kept = net.ok("read", lot)
        last_data = max((one["seq"] for one in kept if one["kind"] == "data"), default=0)
        closes = [one["seq"] for one in (*told, *own) if one["kind"] == "closed"]
        if skipped := sorted({*range(1, kept[-1]["seq"] + 1)} - done - missed):
            wrong.append(f"lot{lots.index(lot)} has no record of {len(skipped)} entries from {skipped[0]}")
        if missed and max(missed) >= kept[0]["seq"]:
            wrong.append(f"lot{lots.index(lot)} has a letter that calls kept entries missed")
        if not closes or min(closes) < last_data:
            wrong.append(f"lot{lots.index(lot)} has data up to {last_data}, and closes at {closes}")
    names = [(one["ns"], one["kind"], one["seq"]) for one in letters]
    wrong += ["an entry has two letters"] * (len(set(names)) < len(names))
    losses = sum(one["kind"] == "missed" for one in letters)
finish(
    bool(wrong), "; ".join(wrong) or f"{len(taken)} lines were taken, with {len(letters)} letters, {losses} of trims"
)
