"""Additions to operatorkit.py for old copies of data folders, and for the recovery in docs/recovery.md."""

from collections.abc import Iterable, Sequence

from operatorkit import *

Saved = dict[int, str]


def settle(net: Network, why: str) -> None:
    def is_whole() -> bool:
        seats = (seat for node in running(net) for seat in node.status()["replicas"])
        is_busy = any(seat["gated"] or seat["catching_up"] or seat["learners"] or seat["outgoing"] for seat in seats)
        return not is_busy and "and 0 lack" in net.text("status")[1]

    wait(is_whole, 60) or finish(True, f"not healthy {why}: {net.text('status')[1]}")


def copy_folders(net: Network, name: str, nodes: Sequence[Node] = (), how: int = signal.SIGTERM) -> None:
    """Stops the nodes, or all, keeps their data folders under `name`, and starts them again."""
    nodes = nodes or running(net)
    for node in nodes:
        node.stop(how)
    for node in nodes:
        shutil.copytree(node.folder / "data", node.folder / name)
        node.start()
    settle(net, "after a backup")


def put_back(nodes: Sequence[Node], name: str) -> None:
    for node in nodes:
        node.stop(signal.SIGKILL)
    for node in nodes:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        shutil.copytree(node.folder / name, node.folder / "data")
        node.start() or setup_failed(f"{node.name} did not start: {node.log()[-300:]}")


def back_up(net: Network, node: Node) -> Path:
    file = net.home / f"{node.name}.kwb"
    net.ok("node", "backup", file, "--config", node.config, "--replace")
    return file


def plan(net: Network, *flags: str, sources: Sequence[Node] = ()) -> tuple[int, list[dict], str]:
    """Steps 2 and 3, with fresh backups of `sources`, or of all running nodes."""
    time.sleep(2)
    files = [back_up(net, node) for node in sources or running(net)]
    return net.run("recover", "plan", *files, "--out", "plan", "--replace", "--timeout", "4s", *flags)


def recover(net: Network, *names: str, lost: Iterable[Node] = (), flags: Iterable[str] = ()) -> dict:
    """Steps 2 to 5, in which the owner resumes `names`. Returns the plan. A step that fails is a fault."""
    code, lines, why = plan(net, *flags, *(flag for node in lost for flag in ("--lost", node.name)))
    code and finish(True, f"`recover plan` exits {code}: {why}")
    carry_out(net, *names)
    return lines[0]


def carry_out(net: Network, *names: str) -> None:
    """Steps 4 and 5, for the last plan."""
    steps = [("sign", "plan", "--key", "steward"), ("recover", "apply", "plan")]
    for step in steps + [("ns", "resume", name) for name in names]:
        code, out, why = net.text(*step, "--timeout", "20s")
        code and finish(True, f"`{' '.join(step)}` exits {code}: {out} {why}")


def restore(net: Network, name: str, *names: str) -> dict:
    """Puts every running node back, and recovers."""
    put_back(running(net), name)
    made = recover(net, *names)
    settle(net, "after the recovery")
    return made


def move(net: Network, committee: str, nodes: Sequence[Node], seconds: float = 60) -> bool:
    keys = sorted(key_of(node) for node in nodes)

    def has_moved() -> bool:
        for node in running(net):
            for seat in node.status()["replicas"]:
                if seat["committee"] == committee and seat["leads"]:
                    if sorted(seat["members"]) == keys and not seat["outgoing"]:
                        return True
                    if sorted(seat["aim"]) != keys:
                        admin(node, "/move", {"committee": committee, "nodes": keys})
        return False

    return wait(has_moved, seconds)


def move_namespace(net: Network, name: str, nodes: Sequence[Node]) -> None:
    to = ",".join(node.name for node in nodes)
    net.ok("ns", "move", name, "--to", to, "--config", configs(net), "--timeout", "60s")


def lead(net: Network, node: Node, committee: str = "00/0") -> None:
    def leads() -> bool:
        for other in running(net):
            admin(other, "/transfer", {"committee": committee, "to": key_of(node)})
        return any(seat["committee"] == committee and seat["leads"] for seat in node.status()["replicas"])

    wait(leads, 30) or finish(True, f"{node.name} does not come to lead")


def restart(net: Network, how: int = signal.SIGTERM) -> None:
    nodes = running(net)
    for node in nodes:
        node.stop(how)
    for node in nodes:
        node.start()
    settle(net, "after a restart")


def save(net: Network, word: str, count: int, name: str = "orders") -> Saved:
    texts = [f"{word} {number}" for number in range(count)]
    code, results, why = net.run("write", name, "--lines", "--timeout", "30s", stdin="\n".join(texts) + "\n")
    code and finish(True, f"writes of {word!r} exit {code}: {results[-1:]} {why}")
    return {result["seq"]: text for result, text in zip(results, texts)}


def read_at(net: Network, node: Node, name: str = "orders", seconds: int = 5) -> Saved | None:
    """The data that a read through `node` alone gives, or None if it waits."""
    profile = ("--profile", f"only-{node.name}")
    net.ok("profile", "add", profile[1], "--network", net.id, "--node", node.url, "--key", "me")
    code, entries, _ = net.run("read", name, *profile, "--timeout", f"{seconds}s")
    return None if code else {entry["seq"]: entry["data"] for entry in entries if entry["kind"] == "data"}


def demand(net: Network, saved: Saved, when: str, name: str = "orders", may_wait: bool = False) -> None:
    """A read through each running node must give exactly `saved`."""
    for node in running(net):
        got = read_at(net, node, name, 3 if may_wait else 20)
        if got != saved and not (may_wait and got is None):
            finish(True, f"{when}, {node.name} serves {str(got)[:120]} in place of {str(saved)[:120]}")
    print(f"{when}: all serve the {len(saved)} saved writes{' or wait' * may_wait}", flush=True)


def cut_power(nodes: Sequence[Node]) -> None:
    """Kills the nodes at once, and clears their restart notes as a reboot does."""
    for node in nodes:
        node.child.kill()
    for node in nodes:
        node.child.wait()
        reboot_notes(node)


def power_on(nodes: Sequence[Node], on_new_disks: Sequence[Node] = ()) -> None:
    for node in on_new_disks:
        shutil.rmtree(node.folder / "data")
    for node in nodes:
        flags = ["--new-disk"] * (node in on_new_disks)
        node.start(*flags) or setup_failed(f"{node.name} did not start: {node.log()[-300:]}")


def interrupt_recovery(net: Network) -> Saved:
    """Saves 40 MB in `orders`, loses all disks but the first, and kills `recover apply plan` while the nodes load its seed."""

    def written(node: Node) -> int:
        return int(Path(f"/proc/{node.child.pid}/io").read_text().split("wchar:")[1].split()[0])

    survivor, *lost = net.nodes
    net.create("orders")
    saved = save(net, "s" * 20_000, 2000)
    time.sleep(2)
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    plan(net, sources=[survivor])[0] and setup_failed("the first plan failed")
    net.ok("sign", "plan", "--key", "steward")
    before, apply = written(lost[0]), net.spawn("recover", "apply", "plan")
    while written(lost[0]) < before + 12e6 and apply.poll() is None:
        time.sleep(0.005)
    apply.kill()
    apply.wait() or setup_failed("`apply` ended before it was killed")
    return saved


def recover_from(net: Network, backups: Sequence[Path], *resumed: str) -> None:
    """Loses every disk, recovers from the backups, and runs `ns resume` with these arguments."""
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    net.ok("recover", "plan", *backups, "--out", "plan", "--timeout", "4s")
    net.ok("sign", "plan", "--key", "steward")
    net.ok("recover", "apply", "plan")
    net.ok("ns", "resume", *resumed)
