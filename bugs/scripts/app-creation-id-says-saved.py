"""`ns create lot --app shop --close-at T` meets a short outage and ends `unknown`. It prints the ID of its first step, the creation of the catalog.
That step lands when the outage ends, so `fate` calls the printed namespace and ID saved, while the lot does not exist. --control leaves out --app."""

from recordkit import *


def scene(net):
    nodes = net.found()
    app = () if CONTROL else ("--app", "shop")
    net.place(net.run("ns", "create", "other")["ns"], nodes)
    time.sleep(1)
    for node in nodes[1:]:
        node.send(signal.SIGSTOP)
    command = ("ns", "create", "lot", *app, "--close-at", "2099-01-01T00:00:00Z")
    done = net.command(*command, "--timeout", "1s", "--node", nodes[0].url, "--json")
    for node in nodes[1:]:
        node.send(signal.SIGCONT)
    if done.returncode != 4:
        raise RuntimeError(f"the creation exited {done.returncode}")
    print(done.stdout.strip())
    told = json.loads(done.stdout)
    time.sleep(3)
    fate = net.command("fate", told["ns"], "--id", told["id"])
    kinds = [json.loads(line)["kind"] for line in net.command("read", "lot", "--json").stdout.splitlines()]
    return (
        fate.returncode == 0 and "close_at" not in kinds,
        f"`fate` of the printed ns and id exits {fate.returncode}: {fate.stdout.strip()}; the lot's log has {kinds}",
    )


main(scene)
