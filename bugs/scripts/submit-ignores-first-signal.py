"""`submit` and `ns create` die at the first SIGTERM with a change sent, print nothing, and the change lands.
--control makes the same deletion with `ns delete`, which waits and reports."""

from recordkit import *
from relaykit import relay


def scene(net):
    node, rows = net.found()[0], []
    ns = net.run("ns", "create", "vault")["ns"]
    net.run("ns", "delete", "vault", "--propose", "delete.proposal"), net.run("sign", "delete.proposal")
    new = net.run("ns", "create", "new", "--propose", "unused")["ns"]
    size = lambda ns: call(node.port, f"/v1/ns/{ns}")[1].get("last_seq", 0)
    for args, target in (
        [(["ns", "delete", "vault"], ns)]
        if CONTROL
        else [(["submit", "delete.proposal"], ns), (["ns", "create", "new"], new)]
    ):
        before, (url, sent) = (
            size(target),
            relay(node.port, lambda message: message[:1] == b"\0" and bytes.fromhex(target) in message, late_s=0.5),
        )
        child = subprocess.Popen(
            [net.binary, *args, "--json", "--node", url], env=net.env, cwd=net.folder, stdout=subprocess.PIPE, text=True
        )
        until("the change is sent", sent.is_set)
        child.terminate()
        said = child.communicate()[0]
        time.sleep(1)
        rows.append((" ".join(args[:2]), said.strip(), size(target) > before))
    silent = [command for command, said, landed in rows if landed and not said]
    return bool(
        silent
    ), f"after one SIGTERM, {len(silent)} of {len(rows)} commands had printed nothing of a change that landed: {rows}"


main(scene)
