"""Five founders of three operators at three sites, which allow a committee with distinct operators and sites. Default settings.

After a minute of reviews the script looks for a committee with two members at one site, then kills that site's nodes and writes.
With --control the operator c has a second node, so that one swap mends any committee.
"""

from operatorkit import *

LAYOUT = [("a", "ams"), ("a", "fra"), ("b", "fra"), ("b", "lon"), ("c", "ams")] + [("c", "lon")] * CONTROL
plain_init = Node.init


def init(node, *flags, url=None):
    operator, node.site = LAYOUT[int(node.name[1:]) - 1]
    if not (node.net.home / f"home/keys/{operator}.key").exists():
        node.net.key(operator)
    plain_init(node, *flags, url=url)
    node.net.ok(
        "node", "init", "--site", node.site, "--operator", operator, "--operator-name", operator, cwd=node.folder
    )


Node.init = init
with Network(len(LAYOUT)) as net:
    site = {node.name: node.site for node in net.nodes}
    names = [f"lot{at}" for at in range(32)]
    net.ok("ns", "create", "-", stdin="\n".join(names) + "\n")

    def flawed():
        committees = net.ok("status")[0]["committees"]
        return {
            one["committee"]: [site[name] for name in one["members"]]
            for one in committees
            if len({site[name] for name in one["members"]}) < 3
        }, len(committees)

    print("at the founding:", *flawed())
    end = time.monotonic() + 75
    while (left := flawed()[0]) and time.monotonic() < end:
        time.sleep(5)
    print("after the reviews:", left, "and status says:", net.text("status")[:2])
    lost = next((max(sites, key=sites.count) for sites in left.values()), "ams")
    for node in net.nodes:
        if node.site == lost:
            node.stop(signal.SIGKILL)
    time.sleep(3)
    codes = {}
    writers = [
        background(lambda name: codes.update({name: net.run("write", name, "bid", "--timeout", "15s")[0]}), name)
        for name in names
    ]
    for writer in writers:
        writer.join()
    failed = sum(code != 0 for code in codes.values())
finish(
    left or failed,
    f"{len(left)} committees keep a majority at one site; with {lost} down, {failed} of {len(names)} lots take no write",
)
