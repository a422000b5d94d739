"""Two members of the roster's committee are killed. An app that holds a good ticket creates its first namespace, on a committee
that is healthy, as limits.md says: `ns create --ticket`, or `ticket use`. The control leaves the roster's committee up."""

from rightskit import *
import fieldnet

fieldnet._next = int(os.environ["KEELWAY_PORTS"])
with fieldnet.Network(size=7, found=("--members", "3")) as net:

    def ticket(app):
        return net.text("ticket", "issue", app, "--key", "op-n1")[1].strip()

    net.key("app")
    down = net.ok("ns", "show", net.id)[0]["members"][:2]
    for node in [] if CONTROL else net.nodes:
        node.name in down and node.stop(signal.SIGKILL)
    up = next(node for node in net.nodes if node.name not in down)
    via = ("--key", "app", "--node", up.url, "--timeout", "4s")
    # A name is on a healthy committee if that committee answers that it does not exist.
    public = bytes.fromhex(net.ok("key", "show", "app")[0]["key"])

    def first(name):
        return b"\0" + bytes.fromhex(net.id) + u32(len(name)) + name.encode() + b"\1" + key_list([public]) + u32(0)

    name = next(
        name for name in map("lot{}".format, range(30)) if net.run("ns", "show", H(2, first(name)).hex(), *via)[0] == 5
    )
    text = ticket("app")
    results = {
        "ns create --ticket": net.run("ns", "create", name, "--ticket", text, *via),
        "ticket use": net.run("ticket", "use", text, *via),
    }
    ns, app = H(2, first(name)), Key(bytes.fromhex((net.home / "home/keys/app.key").read_text().strip()))
    direct = json.load(
        HTTP.open(
            urllib.request.Request(
                f"{up.url}/v1/ns/{ns.hex()}/writes?ticket={text}", app.write(ns, b"\1" + first(name))
            ),
            timeout=20,
        )
    )
    assert direct["outcome"] == "saved", "the nodes themselves take this creation"
done(
    any(code for code, _, _ in results.values()),
    "; ".join(f"{what}: {said(result)}" for what, result in results.items())
    + f"; the same creation and ticket over HTTP: {direct['outcome']}",
)
