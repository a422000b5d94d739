#!/usr/bin/env python3
"""A write that an ordered writer gathered is `forgotten` seconds after it was saved, even while its own entry is kept.

Promise (W1, W15, D3; docs/guarantees.md, "Writing"): a write that is sent again gets its first number. Only "an hour after
its deadline" may a trimmed log have forgotten an automatic ID. docs/clients.md: gathered writes keep their own numbers and
printed IDs, and retrying one needs only the right to read.

Steps, with no fault: the owner turns batches on, and an ordered writer sends 3,000 writes, which it gathers by itself.
The owner trims at one of them, which keeps that write. Within its 30 s lifetime the owner then retries three writes by their
printed IDs: one that was not gathered and is trimmed, one that was gathered and is trimmed, and the gathered one that is kept.
The first gets its number. The other two get `not_yet: forgotten`, and `keelway fate` cannot tell. A retention does the same.
With --control nothing is trimmed.

Cause: `Client::batch_fate` (crates/client/src/gathered.rs) and `of_gathered` (crates/keelway/src/commands/fate.rs) learn from
the committee that the batch's ID is saved at N, and then read entry N to tell the batch from its first payload alone. They
give up if entry N is trimmed, although the committee still knows the ID.
"""

import time

import keelway
from recordkit import CONTROL, main


def scene(net):
    nodes = net.found()
    net.run("key", "new", "house")
    key = keelway.Key.load(net.folder / "home" / "keys" / "house.key")
    with keelway.connect([node.url for node in nodes], net.id, key=key) as client:
        ns = client.create("lot")
        client.set(ns, batches=True)
        began, sent = time.monotonic(), []
        with client.writer(ns) as writer:
            for number in range(3000):
                sent.append((f"bid {number}", writer.write(f"bid {number}")))
                time.sleep(0.005 * (number % 200 == 0))
        saved = [(data, pending.result()) for data, pending in sent]
        gathered = [(data, one) for data, one in saved if one.id.partition("+")[2] not in ("", "0")]
        if len(gathered) < 2 or "+" in saved[0][1].id:
            return 2, "set-up failed: the writer gathered nothing"
        chosen = {
            "single and trimmed": saved[0],
            "gathered and trimmed": gathered[0],
            "gathered and kept": gathered[-1],
        }
        if not CONTROL:
            client.trim(ns, gathered[-1][1])
        data, kept = gathered[-1]
        if [entry.data for entry in client.read(ns, kept.seq, kept.seq)] != [data.encode()]:
            return 2, "set-up failed: the last write was not kept"
        answers = {}
        for name, (data, first) in chosen.items():
            try:
                answers[name] = client.write(ns, data, id=first.id).seq
            except keelway.WriteError as error:
                answers[name] = f"{type(error).__name__}: {error.reason}"
        fate = net.command("fate", ns, "--id", kept.id, "--key", "house")
        print(f"fate exits {fate.returncode}: {fate.stdout.strip()} {fate.stderr.strip()}")
    seen = "; ".join(f"{name}, saved at {first.seq}, got {answers[name]}" for name, (_, first) in chosen.items())
    is_broken = any(answers[name] != first.seq for name, (_, first) in chosen.items())
    return is_broken, f"retries {time.monotonic() - began:.1f} s after the writes: {seen}; fate exits {fate.returncode}"


main(scene)
