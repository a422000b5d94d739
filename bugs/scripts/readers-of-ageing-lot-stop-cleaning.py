"""While people read a lot that has many guests and a --max-age, its members clean nothing: no dropped payload of any
namespace is erased, no space comes back, and the lead goes round and round.

The promise (docs/storage.md): "A dropped payload is overwritten on every running member within a minute, plus a second for
each 20 MB."

Steps: 200,000 invited guests each bid once in `lot`, which keeps entries for 10 s and goes on taking 2 MB/s. Twenty times a
second somebody opens it from its earliest entry, as `read` does by default, and takes one entry. Another namespace, with
100 KB of marked payloads, is then deleted. The members' files are searched for the mark for twice the promised time.
With --control those readers start at the last entry.

Cause: each such read finds that the first entry has aged out, and has a new floor agreed (member/src/lead/floors.rs,
`on_overdue`). Every member queues every floor (member/src/upkeep/floors.rs, `take_floor`), and `check` calls
`grounds::explained` for each one, whose `bearing` reads and decodes the namespace's whole policy. Floors come faster than they
are checked, so the queue only grows, and `upkeep::dispatch` runs `Chore::CheckFloors` ahead of `clean` for as long as it holds
any. One such chore checks up to 256 floors, which the watchdog takes for a hung disk.
"""

import asyncio
import random

from shelfkit import *

GUESTS, READERS, READS_PER_S, BIDS_PER_S = 200_000, 8, 20, 250
MARK = b"<payload of the deleted namespace>"


async def admit(net, lot):
    owner = own_key(net)
    client = await keelway.connect_async([node.url for node in net.nodes], net.id, key=owner, timeout=60)
    for _ in range(GUESTS // 2000):
        guests = [keelway.Key.generate() for _ in range(2000)]
        invitations = [owner.invite(lot, guest.public, expires=time.time() + 3600) for guest in guests]
        await asyncio.gather(*(client.write(lot, "bid", key=g, invitation=i) for g, i in zip(guests, invitations)))
    await client.aclose()


def holders(net):
    return sum(subprocess.run(["grep", "-rqsaF", MARK, node.data]).returncode == 0 for node in net.nodes)


def term(net):
    return max(
        (seat["term"] for node in net.nodes for seat in seats(node) if seat["committee"] == committee), default=0
    )


with Net() as net:
    lot, on, counts = net.create("lot"), [True], {"bids": 0, "reads": 0}
    committee = net.ok("ns", "show", lot)[0]["committee"]
    asyncio.run(admit(net, lot))
    net.create("secret")
    net.ok("write", "secret", "--lines", stdin=(MARK.decode().ljust(1000, "x") + "\n") * 100)
    net.ok("ns", "set", "lot", "--max-age", "10s")

    def bid():
        start, blob = now(), os.urandom(8000)
        with net.client(timeout=60).writer(lot) as writer:
            while on[0]:
                writer.write(blob)
                counts["bids"] += 1
                time.sleep(max(0, start + counts["bids"] / BIDS_PER_S - now()))

    def read():
        client = net.client(timeout=10)
        while on[0]:
            due = now() + random.uniform(0, 2 * READERS / READS_PER_S)
            try:
                with client.read(lot, "last" if CONTROL else "earliest") as reader:
                    next(iter(reader))
                counts["reads"] += 1
            except keelway.ReadError:
                pass
            time.sleep(max(0, due - now()))

    bidder = background(bid)
    time.sleep(15)
    readers = [background(read) for _ in range(READERS)]
    time.sleep(15)
    holders(net) == 3 or give_up("the members do not hold the marked payloads")
    net.ok("ns", "delete", "secret")
    began, first_term, before = now(), term(net), dict(counts)
    promised = 60 + (GUESTS * 400 + counts["bids"] * 8200) / 20e6
    while (left := holders(net)) and now() < began + 2 * promised:
        time.sleep(5)
    bidder.is_alive() or give_up("the bids ended early")
    took, on[0] = now() - began, False
    for thread in (bidder, *readers):
        thread.join(30)
    finish(
        left > 0,
        f"{took:.0f} s after the deletion (promised: {promised:.0f} s) {left} members hold its payloads. Meanwhile "
        f"{(counts['reads'] - before['reads']) / took:.0f} reads a second, {term(net) - first_term} new terms, and a data folder "
        f"holds {max(map(used_mib, net.nodes))} MiB for a lot that keeps 20 MB",
    )
