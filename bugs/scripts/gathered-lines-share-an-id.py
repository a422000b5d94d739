"""The ID that is printed for a line must tell of that line, also if an ordered writer gathered it into a batch.

Lines go through a relay that loses the answers from one write on, so `write --lines` ends `unknown`. Each line's ID is
then put to `fate`, and used for a retry. First the lost answer is a batch's. Then it is that of a batch's first line, which
went alone because a later line is too long. With --control the namespace takes no batches.
"""

import re

from fieldnet import *
from relaykit import relay

CONTROL = "--control" in sys.argv
LINES = [f"line {number:05}" for number in range(3000)]
TOO_LONG = 2500


def batch_start(message):
    """The first payload of the first batch in a message."""
    found = re.search(rb"\x00\x02.{4}\x00{4}.{36}\x0a\x00{3}(line \d{5})", message, re.DOTALL)
    return found and found[1]


def wrong_answers(net, name, lines, is_the_write):
    net.create(name, "--max-payload", "100B", *["--batches"] * (not CONTROL))
    url, _ = relay(net.nodes[0].client, is_the_write)
    net.ok("profile", "add", name, "--network", net.id, "--key", "me", "--node", url)
    ns = net.ok("ns", "show", name)[0]["ns"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    writer = net.spawn("write", ns, "--lines", "--json", "--profile", name, "--timeout", "900ms", **pipes)
    writer.stdin.write("".join(f"{line}\n" for line in lines[:2000])), writer.stdin.flush()
    told = [json.loads(writer.stdout.readline()) for _ in range(2000)]
    is_the_write.is_armed = True
    told += map(json.loads, writer.communicate("".join(f"{line}\n" for line in lines[2000:]))[0].splitlines())
    doubted = [(line, one["id"]) for line, one in zip(lines, told) if one["outcome"] == "unknown" and one["id"]]
    doubted or sys.exit(print(f"no answer was lost: {told[-1]}") or 2)
    log = {entry.get("data"): entry["seq"] for entry in net.ok("read", name)}
    for line, write_id in doubted[:5]:
        fate = net.run("fate", name, "--id", write_id)[1]
        if fate and fate[0]["outcome"] == "saved" and fate[0]["seq"] != log.get(line):
            yield f"`fate` says that {line!r} is saved at {fate[0]['seq']}, and the log has it at {log.get(line)}"
        retry = net.run("write", name, line, "--id", write_id)[1] if line in log else []
        if retry and retry[0]["outcome"] == "refused":
            yield f"a retry of {line!r}, which is entry {log[line]}, is refused: {retry[0]['reason']}"


class Watch:
    def __init__(self, wants_lone_line):
        self.wants_lone_line, self.is_armed, self.starts = wants_lone_line, False, []

    def __call__(self, message):
        if not self.is_armed or CONTROL or not self.wants_lone_line:
            return self.is_armed and b"line " in message
        self.starts += filter(None, [batch_start(message)])
        return any(b"\0\0\x0a\0\0\0" + start + b"\0\0\0" in message for start in self.starts)


with Network() as net:
    wrong = [*wrong_answers(net, "whole", LINES, Watch(False))][-2:]
    wrong += [*wrong_answers(net, "apart", [*LINES[:TOO_LONG], "x" * 200, *LINES[TOO_LONG:]], Watch(True))][-1:]
finish(bool(wrong), "; ".join(wrong) or "every ID tells of its own line")
