"""`ns set --max-size 10GB --public` overlaps with `ns set --max-age none`, and loses an answer. Its retry says `saved` and mends
nothing, so the lifted age is back and a later bid is dropped. A relay holds the first command's first write while the other command
runs, and loses the answers from then on. --control has the same overlap, and loses no answer."""

from recordkit import *
from relaykit import relay

AGE = 8


def scene(net):
    node, writes = net.found()[0], []
    ns = net.run("ns", "create", "lot", "--max-age", f"{AGE}s")["ns"]

    def is_lost(message):
        if message[:1] == b"\0" and bytes.fromhex(ns) in message:
            writes.append(message)
            if len(writes) == 1:
                net.run("ns", "set", "lot", "--max-age", "none")
        return len(writes) > 0 and not CONTROL

    net.run("profile", "add", "lossy", "--network", net.id, "--key", "steward", "--node", relay(node.port, is_lost)[0])
    command = ["ns", "set", "lot", "--max-size", "10GB", "--public"]
    first = net.command(*command, "--json", "--profile", "lossy", "--timeout", "900ms")
    told = json.loads(first.stdout)
    if told["outcome"] != ("saved" if CONTROL else "unknown"):
        raise RuntimeError(f"the first run gave {told}")
    again = net.command(*command, "--id", told["id"])
    print(
        f"first: {told['outcome']} {first.stderr!r}\nretry: exit {again.returncode} {again.stdout!r} {again.stderr!r}"
    )
    bid = net.run("write", "lot", "bid")["seq"]
    time.sleep(AGE + 12)
    read, age = net.command("read", "lot", "--from", bid), net.run("ns", "policy", "lot")["max_age_ms"]
    return read.returncode == 5 or age is not None, (
        f"both commands are saved, the age is {age} ms, and reading the bid at {bid} exits {read.returncode}: {read.stderr.strip()}"
    )


main(scene)
