"""Additions to fieldnet.py for an operator's work: settings, joining nodes, other builds."""

import fieldnet
from fieldkit import *

CONTROL = "--control" in sys.argv


def setup_failed(why):
    print("setup failed:", why, flush=True)
    sys.exit(2)


def _unexpected(*error):
    sys.__excepthook__(*error)
    print("setup failed: the script itself failed", flush=True)
    os._exit(2)


sys.excepthook = _unexpected


def use_binary(path):
    fieldnet.BIN = path


def repair(**settings):
    """A `before_start` that sets documented [repair] settings."""

    def edit(node):
        text = node.config.read_text()
        lines = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
        node.config.write_text(
            text.replace("[repair]\n", "[repair]\n" + lines) if "[repair]" in text else text + "\n[repair]\n" + lines
        )

    return edit


def running(net):
    return [node for node in net.nodes if node.child and node.alive()]


def join(net, name, operator=None, site=None, called=None, drained=False):
    """Admits an operator if it is new, and adds and starts a node, as docs/operators.md says."""
    node = Node(net, name)
    node.operator = operator or f"op-{name}"
    if not (net.home / f"home/keys/{node.operator}.key").exists():
        net.ok("operator", "admit", net.key(node.operator), "--key", "steward", "--timeout", "30s")
    node.folder.mkdir()
    net.ok(
        "node",
        "init",
        "--name",
        called or name,
        "--site",
        site or name,
        "--operator",
        node.operator,
        "--notes",
        node.notes,
        "--peers-listen",
        f"127.0.0.1:{node.peer}",
        "--clients-listen",
        f"127.0.0.1:{node.client}",
        "--admin-listen",
        f"127.0.0.1:{node.admin}",
        "--network",
        net.id,
        "--join",
        ",".join(other.url for other in running(net)),
        cwd=node.folder,
    )
    if net.before_start:
        net.before_start(node)
    net.ok("node", "add", node.folder / "card.toml", "--key", node.operator, "--timeout", "30s")
    if drained:
        net.ok("node", "drain", called or name, "--key", node.operator, "--timeout", "30s")
    net.nodes.append(node)
    node.start() or setup_failed(f"{name} did not start: {node.log()[-300:]}")
    net.ok("profile", "add", "main", "--node", node.url)
    return node


def key_of(node):
    return next(
        line.split('"')[1] for line in (node.folder / "card.toml").read_text().split("\n") if line.startswith("key")
    )


def seats(node):
    code, body = get(f"{node.url}/v1/seats", 3)
    return json.loads(body) if code == 200 else None


def admin(node, path, body=None):
    token = node.folder / "data/admin.token"
    headers = {"Content-Type": "application/json"}
    if token.exists():
        headers["Authorization"] = "Bearer " + token.read_text().strip()
    request = urllib.request.Request(f"http://127.0.0.1:{node.admin}{path}", json.dumps(body or {}).encode(), headers)
    try:
        with HTTP.open(request, timeout=5) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def configs(net):
    return ",".join(str(node.config) for node in running(net))


def reboot_notes(node):
    for path in node.notes.iterdir():
        shutil.rmtree(path)


def upgrade(net, to):
    """As CHANGELOG.md says: stop every node, install the new binary, start every node."""
    nodes = running(net)
    for node in nodes:
        node.stop()
    use_binary(to)
    for node in nodes:
        node.start() or setup_failed(f"{node.name} did not start after the upgrade: {node.log()[-300:]}")
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the upgrade")


def new_disk(node):
    """As docs/operators.md says to replace a failed disk."""
    node.stop()
    shutil.rmtree(node.folder / "data")
    node.start("--new-disk") or setup_failed("--new-disk did not start: " + node.log()[-300:])


def complaints(node):
    return [
        line[28:]
        for line in node.log().split("\n")
        if (" WARN " in line or " ERROR " in line) and "open files" not in line
    ]
