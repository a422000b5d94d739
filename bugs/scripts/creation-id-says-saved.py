"""A lot was made with `ns create lot --public`. `ns create lot --public --close-at T`, which would add the closing time, meets an outage and ends `unknown`.
It prints the ID of its last setting, which the first run saved. So `fate` says "saved", and the lot has no closing time. --control leaves --public out of the first run."""

from recordkit import *


def scene(net):
    nodes = net.found()
    net.run("ns", "create", "lot", *(() if CONTROL else ("--public",)))
    for node in nodes[1:]:
        node.send(signal.SIGSTOP)
    done = net.command(
        "ns", "create", "lot", "--public", "--close-at", "2099-01-01T00:00:00Z", "--timeout", "2s", "--json"
    )
    for node in nodes[1:]:
        node.send(signal.SIGCONT)
    if done.returncode != 4:
        raise RuntimeError(f"the creation exited {done.returncode}")
    told = json.loads(done.stdout)["id"]
    fate = net.command("fate", "lot", "--id", told)
    kinds = [json.loads(line)["kind"] for line in net.command("read", "lot", "--json").stdout.splitlines()]
    return (
        fate.returncode == 0 and "close_at" not in kinds,
        f"`fate --id {told}` exits {fate.returncode}: {fate.stdout.strip()}; the log has {kinds}",
    )


main(scene)
