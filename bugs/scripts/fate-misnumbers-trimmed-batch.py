"""`keelway fate` must give a saved write's own number, or say that it cannot tell (docs/clients.md, Writes).

A key ships 3,000 lines with `write --lines`, which gathers them, and one `write --batch`. The owner trims each of two
logs to the middle of a batch. It then asks `fate --signer` about a line that is still kept, and about the atomic batch.
--control trims to the batch's first entry.

Cause: `search` (crates/keelway/src/commands/fate.rs) gives the first *kept* entry that carries the ID, and every entry of a
batch carries it. `of_gathered` then adds the line's place to that number, so it names another line's entry.
"""

from catalogkit import *

with Network() as net:
    net.key("shipper")
    for name in "lines", "batch":
        net.create(name, "--batches")
        net.ok("grant", name, "shipper")

    def gathered():
        """The results of one batch of at least ten lines."""
        for _ in range(10):
            lines = "".join(f"line {number}\n" for number in range(3000))
            batches = {}
            for result in net.ok("write", "lines", "--lines", "--key", "shipper", stdin=lines):
                batches.setdefault(result["id"].partition("+")[0], []).append(result)
            if len(largest := max(batches.values(), key=len)) >= 10:
                return largest
        setup_failed("the lines were not gathered")

    results = gathered()
    batch = net.ok("write", "batch", "--batch", "--key", "shipper", "--id", "order", stdin="a\nb\nc\nd\ne\n")[0]
    seen, is_broken = [], False
    for ns, first, write in ("lines", results[0], results[5]), ("batch", batch, batch):
        net.ok("ns", "trim", ns, "--below", first["seq"] + (0 if CONTROL else 3))
        code, told, why = net.run("fate", ns, "--id", write["id"], "--signer", "shipper")
        is_broken |= code != 4 and (code, told[0]["seq"]) != (0, write["seq"])
        seen.append(
            f"{write['id'][-8:]} is entry {write['seq']}, and fate says {told[0]['message'] if told else why!r}"
        )
finish(is_broken, "; ".join(seen))
