"""A reader that undoes what `diverged` says, and resumes from its cursor, must end up with every entry that was not lost.

Readers book five orders, which the owner then trims. They read on after a recovery. A second recovery from the same backup
loses only what came after the first. With --control the second backup is from just after the first resumption.
"""

from closingkit import *

keelway = python_sdk()
TYPESCRIPT = """try {
      const [reader, data] = [await client.read("%s", { resume: "%s" }), []];
      for await (const entry of reader) if (entry.kind === "data") data.push([entry.seq, entry.text]);
      console.log(JSON.stringify({ data, cursor: reader.cursor() }));
    } catch ({ code, recovery }) { console.log(JSON.stringify({ code, kept: recovery?.kept, cursor: recovery?.cursor })); }
    client.close();"""


def in_python(net, ns, cursor):
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        try:
            reader = client.read(ns, resume=cursor or None)
            return {"data": [(e.seq, e.data.decode()) for e in reader if e.kind == "data"], "cursor": reader.cursor}
        except keelway.Diverged as error:
            return {"code": "diverged", "kept": error.kept, "cursor": error.cursor}
        except keelway.ReadError as error:
            return {"code": type(error).__name__.lower()}


def in_typescript(net, ns, cursor):
    return last_answer(node_program(net, [net.nodes[0].url], TYPESCRIPT % (ns, cursor)))


class Ledger:
    def __init__(self, read):
        self.read, self.cursor, self.booked, self.errors = read, "", {}, []

    def catch_up(self):
        for _ in range(3):
            told = self.read(net, ns, self.cursor)
            self.booked = {
                seq: text for seq, text in self.booked.items() if told.get("kept") is None or seq <= told["kept"]
            }
            self.booked |= dict(told.get("data", []))
            self.cursor = told.pop("cursor", self.cursor)
            self.errors += [told] * ("code" in told)


with Network(*THREE) as net:
    ns, ledgers = net.create("orders"), {"Python": Ledger(in_python), "TypeScript": Ledger(in_typescript)}

    def write_and_read(word, count):
        saved = save(net, word, count)
        for ledger in ledgers.values():
            ledger.catch_up()
        return saved

    kept = write_and_read("kept", 5)
    net.ok("ns", "trim", ns, "--below", max(kept) + 1)
    backup = take_backup(net, "night", ns)
    recover_from(net, backup, ns)
    backup = take_backup(net, "fresh", ns) if CONTROL else backup
    write_and_read("lost", 3)
    recover_from(net, backup, ns, flags=("--after", shutil.copy(net.home / "plan", net.home / "first-plan")))
    kept |= write_and_read("new", 1)
finish(
    any(ledger.booked != kept for ledger in ledgers.values()),
    "; ".join(
        f"{who} holds {len(ledger.booked)} of {len(kept)} orders after {ledger.errors}"
        for who, ledger in ledgers.items()
    ),
)
