"""A committee works while a majority of it runs, and once faults end every write gets its verdict (docs/guarantees.md).

A group's worker has a key of its own, with `admin` in the group's log, as crates/keelway/README.md says. One of three nodes is down
while that key trims the log, as workers do at each 1 MiB. The leader restarts, so the absent node will have to copy. Then the
third node dies and the absent one returns. These two must save a write to an unrelated namespace within 30 s.
With --control the group's owner signs the trim.

Cause: a voter that hears no second one passes a gap only with a signed leave (`Gaps::judge`, crates/member/src/replica/gaps.rs).
`leave::keep` (crates/recover/src/leave.rs) puts no grant in a leave, so `may_follow` finds that the admin had no right to trim.
The voter never catches up, and the whole committee stops. Its log says to have the owner trim, which needs a majority, or to
start the leader with `--new-disk`, which would set aside the only running copy of the latest writes.
"""

import keelway
from fieldnet import *

CONTROL = "--control" in sys.argv

with Network(3) as net:
    owner, worker = keelway.Key.generate(), keelway.Key.generate()
    client = keelway.connect([node.url for node in net.nodes], net.id, key=owner, timeout=30)
    lot = client.create("lot")
    group = client.create(f"group/ns/{lot}/mail")
    client.grant(group, worker.public, "admin")
    leader = net.leader(group)
    absent, third = (node for node in net.nodes if node is not leader)
    absent.stop(signal.SIGKILL)
    for _ in range(20):
        last = client.write(group, bytes(60_000), key=worker)
    client.trim(group, last.seq, key=owner if CONTROL else worker)
    time.sleep(5)
    leader.stop(), leader.start()
    client.write(lot, b"first bid")
    third.stop(signal.SIGKILL), absent.start()
    began = time.monotonic()
    try:
        client.write(lot, b"second bid")
        failure = None
    except keelway.WriteError as error:
        failure = error
    took, refusals = time.monotonic() - began, absent.log().count("cannot catch up")
    client.close()
finish(
    bool(failure),
    f"with two of three nodes up, a bid was {failure or 'saved'} after {took:.0f} s; "
    f"the returning node said {refusals} times that it cannot catch up",
)
