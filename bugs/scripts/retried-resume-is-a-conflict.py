"""A resumption of several entries that is repeated under its ID must save those that are missing.

`ns resume` has 60 lost revocations to repeat, and is killed once it has saved the first entries. The same command is run
again. With --control neither has an `--id`.
"""

from closingkit import *

with Network(*THREE) as net:
    lot = net.create("lot", "--public", "--open")
    net.key("bidder")
    early = take_backup(net, "early", lot)
    for number in range(60):
        net.ok("revoke", lot, net.key(f"cheat{number}"))
    late = take_backup(net, "late", lot)
    recover_from(net, early, lot)
    recover_from(net, take_backup(net, "resumed", lot), flags=[late])

    def size() -> int:
        return json.loads(get(f"{net.nodes[0].url}/v1/ns/{lot}/head")[1])["last_seq"]

    resume, before = ("ns", "resume", lot, "--timeout", "30s", *([] if CONTROL else ["--id", "thaw"])), size()
    first = net.spawn(*resume)
    while size() == before and first.poll() is None:
        pass
    first.kill(), first.wait()
    bid(net, lot, "bid", "--key", "bidder")["reason"] == "frozen" or setup_failed("the command ended too soon")
    code, _, why = net.text(*resume)
    answer = bid(net, lot, "bid", "--key", "bidder")
told = answer["reason"] or answer["outcome"]
finish(told != "saved", f"a bid is {told} after the repeat, which exits {code}: {why[:150]!r}")
