"""A write that is repeated under the ID that its last answer gave must not be told `refused` while it is in the log.

Promise: `refused` means "it is not in the log and never will be", so "a new write is safe" (docs/concepts.md, W3). After
`unknown`, "repeat the call with this `id`" (the proxy's OpenAPI document, docs/cli.md) gives the first number (W1).

A lot allows batches, so `write --lines` gathers its lines, as the proxy's `/batch` does. Two of three nodes are paused,
and some lines end `unknown`. The first of a gathered batch, whose ID ends in `+0`, is repeated through the proxy while
the outage lasts, and ends `unknown` again. The nodes wake. The line is repeated under the ID of that last answer. With
--control the outage ends before the first repeat.

Cause: `Client::retry_gathered` in crates/client/src/gathered.rs sends place 0 under the batch's own ID, and passes on
that `Written` with no `place`. So `Report::new` prints the ID without its `+0`. Under that ID the next repeat is a lone
payload that meets the batch, which is a `conflict`.
"""

from connectorskit import *

ROUNDS = 8

with Network() as net:
    door = json.loads(start(net, "proxy", "--json", "--timeout", "1s", stdout=subprocess.PIPE).stdout.readline())

    def repeat(lot: str, line: str, write_id: str) -> dict:
        headers = {"Authorization": f"Bearer {door['token']}", "Idempotency-Key": write_id}
        try:
            return json.load(
                HTTP.open(urllib.request.Request(f"{door['url']}/v1/ns/{lot}/entries", line.encode(), headers))
            )
        except urllib.error.HTTPError as error:
            return json.load(error)

    def verdict(lot: str, line: str, write_id: str) -> dict:
        for _ in range(40):
            answer = repeat(lot, line, write_id)
            if answer["outcome"] != "unknown":
                return answer
            write_id = answer["id"] or write_id
        setup_failed("the write got no verdict")

    def signal_all(nodes: list[Node], how: int) -> None:
        for node in nodes:
            node.child.send_signal(how)

    seen = None
    for number in range(ROUNDS):
        lot, lines = net.create(f"lot {number}", "--batches"), [f"order {at}" for at in range(2500)]
        leader = net.leader(lot)
        others = [node for node in net.nodes if node is not leader]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
        writer = net.spawn("write", lot, "--lines", "--json", "--timeout", "1s", "--node", leader.url, **pipes)
        writer.stdin.write("".join(f"{line}\n" for line in lines[:2000])), writer.stdin.flush()
        told = [json.loads(writer.stdout.readline()) for _ in range(2000)]
        signal_all(others, signal.SIGSTOP)
        told += map(json.loads, writer.communicate("".join(f"{line}\n" for line in lines[2000:]))[0].splitlines())
        doubted = [(line, one["id"]) for line, one in zip(lines, told) if one["outcome"] == "unknown" and one["id"]]
        line, first_id = next((pair for pair in doubted if pair[1].endswith("+0")), doubted[0] if doubted else ("", ""))
        last_id = first_id if CONTROL or not line else repeat(lot, line, first_id)["id"] or first_id
        signal_all(others, signal.SIGCONT)
        settle(net, "after the pause")
        if not line:
            continue
        time.sleep(1)
        answer = verdict(lot, line, last_id)
        places = [entry["seq"] for entry in net.ok("read", lot) if entry["data"] == line]
        seen = (
            f"{line!r} ended unknown as …{first_id[-8:]}, and was last told …{last_id[-8:]}; its repeat is "
            f"{answer['outcome']} ({answer['reason'] or answer['seq']}), and the log has it at {places}"
        )
        print(seen, flush=True)
        if (answer["outcome"] == "refused" and places) or len(places) > 1:
            finish(True, seen)
finish(False, seen or setup_failed("no line ended unknown"))
