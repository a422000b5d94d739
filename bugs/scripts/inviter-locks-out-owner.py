"""An inviter grants and revokes one guest until the policy and its reserve are full. The owner revokes it with `fall`.
Can the owner still trim, go private, rotate or be recovered? The control sends a few short lists."""

from rightskit import *

with Network() as net:
    desk, guest, link = net.new_key("desk"), Key().public, Socket(net.nodes[0].port)
    net.new_key("heir"), net.new_key("safe")
    ns = net.create("lot", "--public", "--recovery", "safe")
    net.ok("grant", "lot", "desk", "--role", "inviter")
    seq = net.ok("write", "lot", "must be erased")[0]["seq"]
    start, saved = now(), 0
    for change in grant, revoke:
        for keys in (4, 1) if CONTROL else (16384, 1024, 64, 4, 1):
            for _ in range(140):
                if link.submit(desk.write(ns, change([guest] * keys)))[0] != "saved":
                    break
                saved += 1
    took = now() - start
    net.ok("revoke", "lot", "desk", "--grants", "fall")
    results = {
        "trim that drops data": net.run("ns", "trim", "lot", "--below", seq + 1),
        "make private": net.run("ns", "set", "lot", "--public=false"),
        "rotate": net.run("ns", "rotate", "lot", "heir"),
        "recover": net.run("ns", "recover", "lot", "safe", "--key", "safe"),
    }
done(
    any(code for code, _, _ in results.values()),
    f"an inviter saved {saved} changes in {took:.1f} s; after its revocation: "
    + "; ".join(f"{what}: {said(result)}" for what, result in results.items()),
)
