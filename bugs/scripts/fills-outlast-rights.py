"""A follower asks for a fill after its revocation, or a trim, is acknowledged, and gets the entries from a node that has not heard.

The node is paused while 4 MB and then the change are saved, and finds the fill waiting.
With --control it has a second to hear first.
"""

from rightskit import *

with Network() as net:
    reader, leaks = net.new_key("reader"), []
    for change in ("revoke", "trim"):
        ns = net.create(change)
        leader, gateway, _ = net.roles(ns)
        net.ok("grant", ns.hex(), "reader", "--role", "reader")
        owner, link, token = Socket(leader.port), Socket(gateway.port), reader.token(ns)
        link.send(query(1, ns, b"\1", token))
        link.message()
        word, seq, _ = owner.submit(net.owner.write(ns, data(b"the secret")))
        assert word == "saved" and b"the secret" in link.message(), "the reader follows"
        gateway.process.send_signal(signal.SIGSTOP)
        for _ in range(20):
            owner.submit(net.owner.write(ns, data(bytes(200_000))))
        action = revoke([reader.public]) if change == "revoke" else b"\2\x09" + u64(seq + 1)
        assert owner.submit(net.owner.write(ns, action))[0] == "saved"
        if CONTROL:
            gateway.process.send_signal(signal.SIGCONT)
            time.sleep(1)
        tag = int.from_bytes(b"the fill", "little")
        link.send(query(tag, ns, b"\7" + u64(seq) + u32(1), token))
        gateway.process.send_signal(signal.SIGCONT)
        while b"the fill" not in (answer := link.message()):
            pass
        if b"the secret" in answer:
            leaks.append(change)
done(bool(leaks), f"changes after which a fill still got the entry: {leaks}")
