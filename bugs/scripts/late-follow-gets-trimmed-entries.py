"""A reader whose key is made and granted only after a trim is saved gets the trimmed payloads, in live pages on the socket.

Three members can each send 8 Mbit/s to their peers, and the owner follows a private lot at each of 18 other nodes. The owner writes ten large
entries and a secret, trims them all, and then grants a new reader, who follows. With --control the links are not limited.
"""

import base64

from hostkit import *
import stresslib

keelway = python_sdk()
ROUNDS = 5

with Network(21, found=("--no-tickets", "--members", "3")) as net:
    lot = net.create("lot", "--own-committee")
    wait(lambda: net.ok("ns", "show", lot)[0]["own_committee"], 30)
    seated = net.ok("ns", "show", lot)[0]["members"]
    gateways = [node for node in net.nodes if node.name not in seated]
    for node in gateways:
        sh(
            f"iptables -t nat -A OUTPUT -p tcp -d 127.0.0.1 --dport {7600 + node.number} -j DNAT --to {node.client_ip}:7400"
        )
    owner = keelway.Client([net.leader(lot).url], net.id, key=own_key(net))
    heard = []

    def follow(node, key, messages, seconds):
        token = base64.urlsafe_b64decode(key.token(lot, expires=time.time() + 600) + "==")
        link = stresslib.Socket(7600 + node.number)
        link.s.settimeout(seconds)
        link.send(stresslib.query(1, bytes.fromhex(lot), b"\1", token))
        try:
            while True:
                messages.append((time.monotonic(), link.message()))
        except OSError:
            link.s.close()

    for node in gateways:
        background(follow, node, own_key(net), heard, 600)
    assert wait(lambda: sum(message[0] == 4 for _, message in heard) >= len(gateways), 20), "the owner follows"
    shape({} if CONTROL else {node: 8 for node in net.nodes if node.name in seated})
    leaks = []
    for number in range(ROUNDS):
        secret = f"reserve price {os.urandom(8).hex()}".encode()
        for _ in range(10):
            owner.write(lot, os.urandom(30_000))
        last = owner.write(lot, secret).seq
        owner.trim(lot, last + 1)
        trimmed_at, newcomer, got = time.monotonic(), keelway.Key.generate(), []
        owner.grant(lot, newcomer.public, "reader")
        for node in gateways:
            background(follow, node, newcomer, got, 8)
        time.sleep(8)
        leaks.append([at - trimmed_at for at, message in got if secret in message])
        code = net.text("read", lot, "--from", last)[0]
        print(
            f"entry {last}: `read` exits {code}, and {len(leaks[-1])} of {len(gateways)} new follows got it", flush=True
        )
    shape({})
    owner.close()
finish(
    any(leaks),
    f"in {sum(map(bool, leaks))} of {ROUNDS} rounds a reader that was granted after the trim got the trimmed payload, up to {max(sum(leaks, [0])):.1f} s after it",
)
