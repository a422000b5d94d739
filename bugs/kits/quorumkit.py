"""A network of any size. It builds on fieldnet.py. Ports come from FIELD_PORT."""

import json, os, shutil, signal, subprocess, sys, time, urllib.error, urllib.request
from fieldnet import BIN, HTTP, Network, Node, finish, get, wait

CONTROL = "--control" in sys.argv
now = time.monotonic


def need(holds, what):
    if not holds:
        print("setup failed:", what, flush=True)
        sys.exit(2)
    return holds


def _hook(kind, value, trace):
    sys.__excepthook__(kind, value, trace)
    print("setup failed:", repr(value), flush=True)
    os._exit(2)


sys.excepthook = _hook


def cluster(size, repair="", members=3, found=()):
    def before(node):
        node.config.write_text(node.config.read_text().replace("[repair]\n", "") + f"\n[repair]\n{repair}\n")

    return Network(
        size, found=("--no-tickets", *(("--members", members) if size >= members else ()), *found), before_start=before
    )


def up(node):
    return node.child is not None and node.alive()


def status(node):
    code, body = get(f"http://127.0.0.1:{node.admin}/status", 2)
    return json.loads(body) if code == 200 else {}


def seats(node):
    return {seat["committee"]: seat for seat in status(node).get("replicas", [])} if up(node) else {}


def key_of(node):
    if not hasattr(node, "public"):
        node.public = status(node)["node"]
    return node.public


def admin(node, path, body=None):
    try:
        token = (node.folder / "data" / "admin.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{node.admin}{path}",
            json.dumps(body or {}).encode(),
            {"Content-Type": "application/json", "Authorization": f"Bearer {token}"},
        )
        with HTTP.open(request, timeout=2) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def leader_of(net, committee):
    return next((node for node in net.nodes if seats(node).get(committee, {}).get("leads")), None)


def lead(net, committee, node, seconds=15):
    def step():
        old = leader_of(net, committee)
        if old and old is not node:
            admin(old, "/transfer", {"committee": committee, "to": key_of(node)})
        return old is node

    return wait(step, seconds)


def move(net, ns, nodes, seconds=40):
    """`keelway ns move`, run on whichever node leads."""

    def step():
        code, shown, _ = net.run("ns", "show", ns, "--timeout", "3s")
        head = next((node for node in net.nodes if not code and node.name == shown[0]["leader"]), None)
        to = ",".join(node.name for node in nodes)
        return head and net.run("ns", "move", ns, "--to", to, "--config", head.config, "--timeout", "15s")[0] == 0

    return wait(step, seconds)


def forget_note(node):
    """What a reboot does to the restart note."""
    for entry in node.notes.iterdir():
        shutil.rmtree(entry)


def back_up(node, name="backup"):
    shutil.rmtree(node.folder / name, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", node.folder / "data", node.folder / name], check=True)


def restore(node, name="backup"):
    """Puts back the data folder alone. The note is lost, as on a reboot."""
    shutil.rmtree(node.folder / "data")
    subprocess.run(["cp", "-a", "--sparse=always", node.folder / name, node.folder / "data"], check=True)
    forget_note(node)


def add_node(net, repair=""):
    """Joins a node as docs/operators.md says."""
    net.nodes.append(node := Node(net, f"n{len(net.nodes) + 1}"))
    net.key(f"op-{node.name}")
    node.init("--network", net.id, "--join", next(one for one in net.nodes if up(one)).url)
    node.config.write_text(node.config.read_text().replace("[repair]\n", "") + f"\n[repair]\n{repair}\n")
    net.ok("operator", "admit", f"op-{node.name}", "--key", "steward")
    net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}")
    need(node.start(), f"{node.name} starts")
    return node


def members(net, ns):
    code, shown, _ = net.run("ns", "show", ns, "--timeout", "3s")
    return [node for node in net.nodes if not code and f'"{node.name}"' in json.dumps(shown[0]["members"])]
