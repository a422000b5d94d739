"""A revocation of 16,385 keys is proposed, signed and submitted. The answers are lost, so `submit` prints `unknown` and an ID.
`fate` says "saved" of that ID, while the last key still bids. The fault: a relay to the node loses the answers from the moment
that the first large write passes. --control sends the same revocation with `revoke`, under the same fault."""

import stresslib
from recordkit import *
from relaykit import relay


def scene(net):
    node = net.found()[0]
    ns = net.run("ns", "create", "lot")["ns"]
    net.run("key", "new", "mallory")
    keys = [key.hex() for key in stresslib.fresh_keys(16_384)]
    mallory = net.command("key", "show", "mallory").stdout.split()[-1]
    (net.folder / "keys").write_text("\n".join([*keys, mallory]))
    net.run("grant", "lot", "--keys-from", "keys")
    before = net.run("ns", "show", "lot")["last_seq"]
    url, _ = relay(node.port, lambda message: message[:1] == b"\0" and len(message) > 100_000)
    net.run("profile", "add", "lossy", "--network", net.id, "--key", "steward", "--node", url)
    command = ["revoke", ns, "--keys-from", "keys", "--ungranted"]
    if not CONTROL:
        net.run(*command, "--propose", "proposal"), net.run("sign", "proposal")
        command = ["submit", "proposal"]
    told = json.loads(net.command(*command, "--json", "--profile", "lossy", "--timeout", "900ms").stdout)
    print(told)
    if told["outcome"] != "unknown":
        raise RuntimeError("the answer was not lost")
    until("the first entry is saved", lambda: net.run("ns", "show", "lot")["last_seq"] > before)
    fate = net.command("fate", "lot", "--id", told["id"])
    bid = net.command("write", "lot", "bid", "--key", "mallory")
    return fate.returncode == bid.returncode == 0, (
        f"`fate` of the revocation's ID says {fate.stdout.strip()!r}, and a bid by its last key: {bid.stdout.strip()!r}"
    )


main(scene)
