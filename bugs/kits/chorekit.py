"""Additions to restorekit.py for an operator's chores: backup files, operators with several nodes, and bytes on disk."""

from collections import Counter

from restorekit import *

THREE = ("--no-tickets", "--members", "3")


def in_backup(net: Network, file: Path, ns: str, network: str | None = None) -> bytes:
    """What an owner gets out of this file with `export --backup`."""
    out = net.home / "probe.export"
    flags = ("--backup", file, "--out", out, "--replace", "--network", network or net.id)
    return out.read_bytes() if net.text("export", ns, *flags)[0] == 0 else b""


def most_kept(net: Network, folder: Path, ns: str, saved: Saved, network: str | None = None) -> int:
    """The most of the saved writes that any one file under `folder` gives back."""
    exports = [in_backup(net, file, ns, network) for file in sorted(folder.rglob("*")) if file.is_file()]
    return max((sum(text.encode() in export for text in saved.values()) for export in exports), default=0)


def save_marked(net: Network, word: str, count: int, name: str = "orders") -> Saved:
    """As `save`, but no payload is a part of another."""
    texts = [f"<{word} {number}>" for number in range(count)]
    results = net.ok("write", name, "--lines", "--timeout", "30s", stdin="\n".join(texts) + "\n")
    return {result["seq"]: text for result, text in zip(results, texts)}


def nightly(net: Network, node: Node, file: Path, *flags: str) -> tuple[int, str, str]:
    return net.text("node", "backup", file, "--config", node.config, "--replace", *flags)


def back_up_all_of(net: Network, node: Node, file: Path, ns: str, saved: Saved) -> None:
    def is_whole() -> bool:
        return nightly(net, node, file)[0] == 0 and all(
            text.encode() in in_backup(net, file, ns) for text in list(saved.values())[-1:]
        )

    wait(is_whole, 30) or setup_failed(f"no backup of {node.name} holds the saved writes")


class Shared(Network):
    """Founders n1, n2, … whose operators are these letters in turn, as in "aab"."""

    def __init__(self, letters: str, size: int = 3, **settings) -> None:
        quick = repair(**{"review_every": "1s", "dead_after": "4s", **settings})
        super().__init__(len(letters), ("--no-tickets", "--members", str(size)), quick)
        self.operators = {f"op-n{number}": f"op-{letter}" for number, letter in enumerate(letters, 1)}

    def key(self, name: str) -> str | None:
        name = self.operators.get(name, name)
        return None if (self.home / f"home/keys/{name}.key").exists() else super().key(name)

    def ok(self, *args, **how) -> list[dict]:
        return super().ok(*(self.operators.get(arg, arg) for arg in args), **how)


def operator_of(node: Node) -> str:
    return getattr(node, "operator", None) or node.net.operators[f"op-{node.name}"]


def own_committee(net: Network, name: str = "orders") -> str:
    wait(lambda: net.ok("ns", "show", name)[0]["own_committee"], 30) or setup_failed("it got no committee of its own")
    return net.ok("ns", "show", name)[0]["committee"]


def members(net: Network, name: str = "orders") -> list[Node]:
    code, shown, _ = net.run("ns", "show", name, "--timeout", "5s")
    return [] if code else [node for node in net.nodes if node.name in shown[0]["members"]]


def names(nodes: Sequence[Node]) -> str:
    return ",".join(sorted(node.name for node in nodes))


def shares(nodes: Sequence[Node]) -> Counter:
    return Counter(map(operator_of, nodes))


def move_unasked(net: Network, nodes: Sequence[Node], operator: str, ns: str) -> tuple[int, str]:
    """An operator runs `ns move` with its own key and its own nodes' settings alone."""
    own = ",".join(str(node.config) for node in running(net) if operator_of(node) == operator)
    code, _, why = net.text(
        "ns", "move", ns, "--to", names(nodes), "--key", operator, "--config", own, "--timeout", "20s"
    )
    return code, why


def holds(node: Node, mark: str) -> list[str]:
    """The files in the node's data folder that contain `mark`."""
    found = subprocess.run(["grep", "-rlaF", "-e", mark, "."], cwd=node.folder / "data", capture_output=True, text=True)
    return found.stdout.split()
