"""A running node cannot be backed up while one of its namespaces is a long-lived queue that is trimmed after each job.

The promise (docs/recovery.md): `node backup` saves all that a node knows to be committed, whether it runs or not.

Steps: a queue has had 600,000 jobs, and was trimmed after each. Its worker goes on at 40 jobs a second, and leaves the last 20
entries. The three nodes are then backed up in turn, with a time-out of 100 s. With --control the worker does not trim meanwhile.

Cause: `Backup::claim` (recover/src/backup/write.rs) notes the floor, then loads the whole policy (`Local::read`), which has an entry
for each trim, and only then reads the first entry. The load takes longer than the cleaner takes to carry out the next trim, so every
try is overtaken, and after `TRIES` the backup of all namespaces fails. A backup holds no trim back, as a member's copy does.
"""

import multiprocessing

from shelfkit import *

import stresslib
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

JOBS, AT_ONCE, RATE = 600_000, 1000, 40


class Key(stresslib.Key):
    """The same, with a faster signer."""

    def __init__(self, seed):
        super().__init__(seed)
        self.signer = Ed25519PrivateKey.from_private_bytes(seed)

    def sign(self, label, digest):
        return self.signer.sign(b"\x0ekeelway1 " + label + digest)


def past_work(first):
    key, ns = Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip())), bytes.fromhex(queue)
    trim = lambda job: b"\2\x09" + stresslib.u64(max(2, 2 * job - 4 * AT_ONCE))
    jobs = range(first, first + AT_ONCE)
    return [key.write(ns, action, 280) for job in jobs for action in (stresslib.data(b"job"), trim(job))]


def save_all(link, writes):
    left = dict(enumerate(writes))
    while left:
        link.send(b"".join(stresslib.write_request(tag, write) for tag, write in left.items()))
        answers = []
        while len(answers) < len(left):
            answers += link.answers()
        for tag, word, _ in answers:
            word in ("busy", "unavailable") or (word == "saved" and left.pop(tag)) or give_up(f"a write is {word}")


with Net() as net:
    queue, on, done = net.create("queue"), [True], [0]
    link = stresslib.Socket(net.leader(queue).client)
    with multiprocessing.get_context("fork").Pool(3) as pool:
        for writes in pool.imap(past_work, range(0, JOBS, AT_ONCE)):
            save_all(link, writes)

    def work():
        client, start = net.client(timeout=60), now()
        while on[0]:
            seq = client.write(queue, "job").seq
            if not (CONTROL and done[0]):
                client.trim(queue, seq - 20)
            done[0] += 1
            time.sleep(max(0, start + done[0] / RATE - now()))

    worker, results = background(work), []
    time.sleep(15)
    for node in net.nodes:
        began = now()
        code, out, why = net.text(
            "node", "backup", "all.kwb", "--config", node.config, "--replace", "--timeout", "100s"
        )
        results.append((code, f"{node.name} exits {code} after {now() - began:.0f} s: {(why or out).strip()[-200:]}"))
        if code:
            print("its log ends with:", last_line(node), flush=True)
            break
    worker.is_alive() or give_up("the worker ended early")
    on[0] = False
    worker.join(30)
    finish(results[-1][0] != 0, f"backup {len(results)} of 3: {results[-1][1]}")
