"""A member that was away catches up, and once faults end every write gets its verdict (docs/guarantees.md).

Twenty lots each grant 16,384 registered bidders in their first policy, as Rust's `create_with` and docs/formats.md allow. While one
of three nodes is down, each lot takes bids and is trimmed once. The other two restart, so the absent node will have to copy. It
returns, and has 40 s to catch up with all three running. Then another node dies, and a write to an unrelated namespace must be
saved. With --control the same grants are entry 2 of each lot.

Cause: before a member passes a gap, it asks its source for the leaves of the next 1,024 namespaces, each of which holds entry 1.
`grounds::leave` (crates/member/src/upkeep/grounds.rs) bounds the answer by entries and not by bytes. It outgrows a message, the
link is closed, and the catch-up begins again, for ever.
"""

import struct

import keelway
import stresslib
from fieldnet import *

CONTROL = "--control" in sys.argv
u32 = struct.Struct("<I").pack

with Network(3) as net:
    seed = os.urandom(32)
    owner, signer = keelway.Key.from_seed(seed), stresslib.Key(seed)
    client = keelway.connect([node.url for node in net.nodes], net.id, key=owner, timeout=15)
    bidders, lots = [keelway.Key.generate().public for _ in range(16_384)], []
    grant = stresslib.grant([bytes.fromhex(key) for key in bidders])[1:]
    for number in range(20):
        name, owners = b"lot %d" % number, b"\1" + stresslib.key_list([bytes.fromhex(owner.public)])
        first = b"\0" + bytes.fromhex(net.id) + u32(len(name)) + name + owners + (u32(0) if CONTROL else u32(1) + grant)
        ns = stresslib.H(2, first)
        url = f"{net.nodes[0].url}/v1/ns/{ns.hex()}/writes"
        HTTP.open(
            urllib.request.Request(url, signer.write(ns, b"\1" + first), {"Content-Type": "application/octet-stream"})
        )
        lots.append(ns.hex())
        if CONTROL:
            client.grant(ns.hex(), bidders)
    other = client.create("other")
    leader = net.leader(other)
    absent, third = (node for node in net.nodes if node is not leader)
    time.sleep(2)
    absent.stop(signal.SIGKILL)
    for lot in lots:
        client.trim(lot, [client.write(lot, b"bid") for _ in range(5)][-1].seq)
    time.sleep(5)
    third.stop(), third.start(), leader.stop(), leader.start()
    client.write(other, b"first")
    said = len(absent.log())
    absent.start()
    is_level = wait(lambda: "caught up with" in absent.log()[said:], 40)
    tries = absent.log()[said:].count("catching up with")
    too_long = sum(node.log().count("over the limit") for node in net.nodes)
    (third if net.leader(other) is leader else leader).stop(signal.SIGKILL)
    try:
        client.write(other, b"second")
        failure = None
    except keelway.WriteError as error:
        failure = error
    client.close()
finish(
    not is_level or bool(failure),
    f"the returning node {'caught up' if is_level else 'did not catch up'} in {tries} tries, and {too_long} messages were too long; "
    f"with two of three nodes up, a write was {failure or 'saved'}",
)
