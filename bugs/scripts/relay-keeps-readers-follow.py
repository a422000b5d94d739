"""A relay through which a client has followed a private namespace must get no entry that is saved after the client has ended.

The relay sends the owner's request again, to another node. With --control the owner only reads, and does not follow.
"""

import contextlib

from closingkit import *
from stresslib import Socket

with Network() as net:
    ns, carried, heard = net.create("orders"), [], []
    relay = before(net.nodes[0], carried.append, None)
    net.ok("profile", "add", "relayed", "--network", net.id, "--node", relay, "--key", "me")
    reader = net.spawn("read", ns, "--profile", "relayed", *["--follow"] * (not CONTROL), stdout=subprocess.PIPE)
    reader.stdout.readline() or setup_failed("the owner read nothing")
    reader.terminate(), reader.wait()
    link = Socket(net.nodes[1].client)

    def listen() -> None:
        with contextlib.suppress(OSError):
            while True:
                heard.append(link.message())

    background(listen)
    [link.send(message) for message in carried]
    wait(lambda: any(bytes.fromhex(ns) in message for message in heard), 20) or setup_failed("no answer came")
    time.sleep(1)
    save(net, "a later secret", 1)
    has_leaked = bool(wait(lambda: any(b"a later secret" in message for message in heard), 5))
finish(has_leaked, f"the relay {'gets' if has_leaked else 'does not get'} an entry from after the reader's end")
