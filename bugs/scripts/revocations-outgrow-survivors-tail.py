"""A recovery must keep every saved write that a survivor has on its disk, also just after large revocations.

The promise: "A survivor's last writes land in step 5" (docs/recovery.md), and "`resume` first saves them, under their own numbers and
stamps" (docs/clients.md). journal/bugs/tail-is-cut-short.md says that a leader keeps each tail within 6 MiB.

The steps: five members and eight other nodes are 300 ms apart. Three members pause for some seconds, in which an owner sends 18 revocations
of 16,000 writers each, and then a grant to one key. A fourth member stores the grant and all before it, and loses its power. The three go on, and every
write is saved. Then all but the fourth lose their disks. The stewards recover from it, and the owner resumes. Each saved write that
the survivor had must have its number. With --control there are 8 revocations, so the tail is short.

The cause: `Lead::cut` in crates/member/src/lead/cut.rs takes `allowed.min(room_in_tail).max(queue.urgent_share())`, so revocations and
owners' changes pass the limit on a tail. `Withheld::shorten` in crates/recover then drops all that lies past 7 MiB.
"""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from decreekit import *
from stresslib import fresh_keys

ONE_WAY, RELAYED = 0.3, 1000


async def pipe(reader, writer):
    queue = asyncio.Queue()

    async def deliver():
        while item := await queue.get():
            await asyncio.sleep(max(0, item[0] - time.monotonic()))
            writer.is_closing() or writer.write(item[1])
        writer.close()

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + delay, data))
    except OSError:
        pass
    queue.put_nowait(None)
    await task


async def serve(reader, writer):
    try:
        port = writer.get_extra_info("sockname")[1] - RELAYED
        answers, onward = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
    except OSError:
        return writer.close()
    await asyncio.gather(pipe(reader, onward), pipe(answers, writer))


async def relay(port):
    await (await asyncio.start_server(serve, "127.0.0.1", port, limit=1 << 20)).serve_forever()


class Distant(Network):
    def ok(self, *args, **how):
        if args[:2] == ("node", "init"):
            at = args.index("--peers-advertise") + 1
            port = int(args[at].split(":")[1]) + RELAYED
            background(asyncio.run, relay(port))
            args = (*args[:at], f"127.0.0.1:{port}", *args[at + 1 :])
        return super().ok(*args, **how)


def written(node):
    return int(Path(f"/proc/{node.child.pid}/io").read_text().split("wchar:")[1].split()[0])


keelway, delay = python_sdk(), ONE_WAY
crowds = [[key.hex() for key in fresh_keys(16_000)] for _ in range(8 if CONTROL else 18)]
with Distant(13, ("--no-tickets", "--members", "5"), STILL) as net:
    ns, newcomer = net.create("orders"), keelway.Key.generate().public
    connect = lambda node: keelway.connect([node.url], net.id, key=own_key(net), timeout=60, stay=True)
    leader, members = net.leader("orders"), json.dumps(net.ok("ns", "show", ns)[0]["members"])
    survivor, *slow = [node for node in net.nodes if node is not leader and f'"{node.name}"' in members]
    gateways = [node for node in net.nodes if node not in (survivor, *slow)]
    clients, pool = [connect(node) for node in gateways * 2], ThreadPoolExecutor(20)
    owner = connect(leader)
    list(pool.map(lambda client, crowd: client.grant(ns, crowd, "writer"), clients, crowds))
    list(pool.map(lambda client: client.write(ns, b"before"), [owner, *clients]))
    time.sleep(2)
    net.leader("orders") is leader or setup_failed("the leader has changed")

    journal = lambda: b"".join(file.read_bytes() for file in survivor.folder.glob("data/journal/*"))
    counts = lambda stored: [stored.count(bytes.fromhex(crowd[-1])) for crowd in crowds]
    granted = counts(journal())
    for node in slow:
        node.child.send_signal(signal.SIGSTOP)
    before, began = written(survivor), time.monotonic()
    sent = [pool.submit(client.revoke, ns, crowd) for client, crowd in zip(clients, crowds)]
    wait(lambda: written(survivor) > before + min(len(crowds), 14) * 528_000, 6)
    print("the survivor has written", written(survivor) - before, "bytes in", time.monotonic() - began, "s")
    sent.append(pool.submit(owner.grant, ns, [newcomer], "writer"))
    wait(lambda: bytes.fromhex(newcomer) in journal(), 3)
    time.sleep(0.2)
    cut_power([survivor])
    # A leader may keep the last ones back.
    stored = journal()
    had = [now > then for now, then in zip(counts(stored), granted)] + [bytes.fromhex(newcomer) in stored]
    print("copies of each grant:", granted, "and the survivor has", sum(had))
    sum(had) >= 8 or setup_failed("the survivor's tail is short")
    for node in slow:
        node.child.send_signal(signal.SIGCONT)
    numbers = [one.result().seq for one in sent]
    log = lambda client: {entry.seq: (entry.kind, entry.time) for entry in client.read(ns, min(numbers))}
    saved = {
        seq: entry for seq, entry in log(owner).items() if seq in [at for at, is_had in zip(numbers, had) if is_had]
    }
    print(saved)

    lost = [leader, *slow]
    cut_power(lost)
    delay = 0
    power_on([survivor, *lost], on_new_disks=lost)
    made = must_recover(net, nightly(net, [node for node in net.nodes if node not in lost]))
    print("withheld:", made["withheld"], net.text("ns", "resume", ns, "--timeout", "30s"))
    owner = connect(survivor)
    kept, policy = log(owner), owner.policy(ns)
    print(kept)
    changed = [f"{seq} ({saved[seq][0]})" for seq in saved if kept.get(seq) != saved[seq]]
    revoked = [crowd for crowd, seq in zip(crowds, numbers) if seq in saved]
    finish(
        bool(changed),
        f"saved writes that the survivor had, and that lost their numbers: {', '.join(changed) or 'none'}; "
        f"{sum(not policy.may_write(crowd[0]) for crowd in revoked)} of {len(revoked)} revocations hold, "
        f"and the granted key may write: {policy.may_write(newcomer)}",
    )
