"""After `dial_leader`, a client that cannot reach the leader's own URL drops each healthy node at once, for ever, and its reads get nothing.

Each node is advertised through a TCP relay. Only the leader's relay is closed: the nodes, and their links to each other, stay well.
--control closes the same relay, and leaves out the call of dial_leader.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
relays, plain_init = {}, Node.init


def init(node):
    relays[node.name] = Relay(node.client)
    return plain_init(node, url=relays[node.name].url)


def attempt(call):
    try:
        return call()
    except keelway.KeelwayError as error:
        return type(error).__name__


Node.init = init
threading.excepthook = lambda _: None  # The closed relay's thread ends with an error.
with Network() as net:
    ns, key = net.create("lot"), own_key(net)
    leader = net.leader("lot")
    others = [relays[node.name] for node in net.nodes if node is not leader]
    client, bidder = (keelway.connect([relay.url for relay in others], net.id, key=key, timeout=8) for _ in range(2))
    if not control:
        client.dial_leader(ns)
    followed, reader = [], client.read(ns, "next", follow=True)
    background(lambda: [followed.append(entry.seq) for entry in reader])
    bidder.write(ns, "before")
    if not wait(lambda: followed, 5):
        print("setup failed: the follow did not start")
        sys.exit(2)
    cut = relays[leader.name]
    cut.listener.shutdown(socket.SHUT_RDWR), cut.listener.close(), cut.drop()
    dials = sum(relay.accepted for relay in others)
    for number in range(20):  # Past the 15 s after which the client means to make do with the node that it has.
        bidder.write(ns, f"bid {number}")
        time.sleep(1)
    head, read = attempt(lambda: client.head(ns).size), attempt(lambda: len(list(client.read(ns))))
    dials = sum(relay.accepted for relay in others) - dials
    if net.leader("lot") is not leader:
        print("setup failed: the leader changed")
        sys.exit(2)
    client.close(), bidder.close()
    finish(
        (len(followed), head, read) != (21, 22, 22),
        f"through two healthy nodes, a follow got {len(followed) - 1} of 20 bids, head gave {head} and read {read}; the client dialled them {dials} times",
    )
