"""`submit`, `app revoke` and `ns create` print `"outcome":"unknown"` with `"id":null`, which the documents define as never sent,
and the change is in the log. The fault: a relay to the node loses the answers from the moment that the write passes.
--control sends the same changes with `ns delete` and `revoke`, which print their IDs."""

from recordkit import *
from relaykit import relay


def scene(net):
    node, rows = net.found()[0], []
    net.run("key", "new", "mallory")

    def attempt(ns, *args):
        # A message that starts with a write.
        url, _ = relay(node.port, lambda message: message[:1] == WRITE and bytes.fromhex(ns) in message)
        net.run("profile", "add", name := f"p{len(rows)}", "--network", net.id, "--key", "steward", "--node", url)
        size = lambda: call(node.port, f"/v1/ns/{ns}")[1].get("last_seq", 0)
        before = size()
        done = net.command(*args, "--json", "--profile", name, "--timeout", "900ms")
        told = json.loads(done.stdout.splitlines()[0])
        rows.append((" ".join(args[:2]), told["outcome"], told["id"], size() > before))
        print(done.returncode, done.stdout.strip())

    vault, app = (net.run("ns", "create", name)["ns"] for name in ("vault", "app"))
    net.run("grant", "app", "mallory")
    if CONTROL:
        attempt(vault, "ns", "delete", "vault")
        attempt(app, "revoke", "app", "mallory")
    else:
        net.run("ns", "delete", "vault", "--propose", "delete.proposal"), net.run("sign", "delete.proposal")
        attempt(vault, "submit", "delete.proposal")
        attempt(app, "app", "revoke", "app", "mallory")
        attempt(net.run("ns", "create", "new", "--propose", "unused")["ns"], "ns", "create", "new")
    if any(outcome != "unknown" for _, outcome, *_ in rows):
        raise RuntimeError(f"the answers were not lost: {rows}")
    wrong = [command for command, _, id, landed in rows if id is None and landed]
    return bool(
        wrong
    ), f"{len(wrong)} of {len(rows)} commands printed unknown with a null id for a change that landed: {wrong}"


WRITE = b"\0"
main(scene)
