"""Posts that wait for one committee must not shut out other namespaces' large posts, or a revocation.

One lot's committee is down. Eight addresses each post 25 writes of 1 MB to it, and three of 50 kB, with `timeout=1m`. A ninth
then posts 100 kB, and a revocation of 3,000 keys, to a sound lot. It tries each for 15 s. With --control no node is down.
"""

import http.client
import itertools

import stresslib
from connectorskit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    key = stresslib.Key()
    stalled, sound = net.create("stalled"), net.create("sound")
    for ns in (stalled, sound):
        net.ok("grant", ns, key.public.hex(), "--role", "admin")
    for node in apart(net, stalled)[: 0 if CONTROL else 2]:
        node.stop()

    def post(address: int, ns: str, write: bytes, timeout: str) -> http.client.HTTPConnection:
        link = http.client.HTTPConnection("127.0.0.1", net.nodes[0].client, 20, (f"127.0.2.{address}", 0))
        link.request("POST", f"/v1/ns/{ns}/writes?timeout={timeout}", write)
        return link

    def insist(action: bytes) -> str:
        write, told = key.write(bytes.fromhex(sound), action), []

        def is_saved() -> bool:
            told.append(json.loads(post(9, sound, write, "5s").getresponse().read()))
            return told[-1].get("outcome") == "saved"

        return "saved" if wait(is_saved, 15) else f"{told[-1].get('reason')} {len(told)} times"

    waiting, addresses = [], itertools.cycle(range(1, 9))
    for size in [1_000_000] * 200 + [50_000] * 24:
        write = key.write(bytes.fromhex(stalled), stresslib.data(bytes(size)))
        waiting.append(post(next(addresses), stalled, write, "1m"))
        time.sleep(0.02 if size > 50_000 else 0.2)
    time.sleep(2)
    told = [insist(stresslib.data(bytes(100_000))), insist(stresslib.revoke(stresslib.fresh_keys(3000)))]
finish(told != ["saved"] * 2, f"in the sound lot, the write and the revocation are {told}")
