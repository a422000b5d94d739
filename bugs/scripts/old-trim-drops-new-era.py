"""A trim that was signed for one era's entries must not drop the writes that a later era saved under those numbers.

The owner exports eleven entries, and trims them through a proposal. A recovery loses five of them, and the trim. New writes
are saved at 8 to 13. A stranger then repeats `submit` with the old file. A second namespace is trimmed by TypeScript, and
those signed bytes are posted again, so a check in `submit` alone does not pass. With --control nobody repeats either.
"""

from closingkit import *

TRIM = """const written = await client.change("%s", { kind: "trim", floor: %s }, { id: "%s", lifetimeMs: 280000 });
    console.log(JSON.stringify({ outcome: written.outcome, write: Buffer.from(written.write ?? []).toString("hex") }));
    process.exit();"""


def trim_in_typescript(net, ns, below, name):
    return last_answer(node_program(net, [net.nodes[0].url], TRIM % (ns, json.dumps(below), name)))


def post(net, ns, write):
    try:
        with HTTP.open(f"{net.nodes[0].url}/v1/ns/{ns}/writes", write, 30) as answer:
            return json.load(answer).get("outcome")
    except urllib.error.HTTPError as error:
        return json.load(error).get("outcome")


def missing(net, ns, saved):
    left = {entry["seq"]: entry["data"] for entry in net.ok("read", ns)}
    return [seq for seq, text in saved.items() if left.get(seq) != text]


def propose_trim(net, ns, below, file):
    net.ok("ns", "trim", ns, "--below", below, "--propose", file)
    net.ok("sign", file)


with Network(*THREE) as net:
    ns, other = net.create("orders"), net.create("other")
    net.key("stranger")
    save(net, "kept", 5)
    backup = take_backup(net, "night", ns, other)
    last = max(save(net, "lost", 5))
    net.ok("export", ns, "--out", "archive")
    propose_trim(net, ns, last + 1, "old.proposal")
    net.ok("submit", "old.proposal", "--key", "stranger")
    signed = trim_in_typescript(net, other, max(save(net, "lost", 5, other)) + 1, "old trim")
    signed.get("outcome") == "saved" or finish(True, f"an ordinary trim is {signed.get('outcome')}")
    recover_from(net, backup, ns, other)
    saved, others = save(net, "new", 6), save(net, "new", 6, other)
    repeat = "left out" if CONTROL else net.text("submit", "old.proposal", "--key", "stranger")[1].strip()
    posted = "left out" if CONTROL else post(net, other, bytes.fromhex(signed["write"]))
    gone = missing(net, ns, saved), missing(net, other, others)
    if any(gone):
        finish(
            True,
            f"the repeated `submit` says {repeat!r} and the post {posted!r}; the new era's saved writes {gone} are gone",
        )
    propose_trim(net, ns, f"{max(saved)}@1", "new.proposal")
    net.text("submit", "new.proposal", "--key", "stranger")
    trim_in_typescript(net, other, f"{max(others)}@1", "new trim")
    rest = payloads(net, ns) + payloads(net, other)
finish(
    rest != [saved[max(saved)], others[max(others)]],
    f"the repeated `submit` ({repeat}) and post ({posted}) drop no new write, and new trims leave {rest}",
)
