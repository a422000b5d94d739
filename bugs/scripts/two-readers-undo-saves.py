"""Two readers of different namespaces save their places under one name, as both SDKs allow: saving "keeps the places" of other namespaces.
When their saves overlap, one erases or rewinds the other's, though both have returned. A restart with "next" then skips bids, or repeats saved ones.
--control lets one save end before the other begins."""

from fieldkit import *

CONTROL, ROUNDS = "--control" in sys.argv, 20
SCRIPT = """
const open = (lot, savedAs) => client.read(lot, { from: "next", follow: true, savedAs });
let skipped = 0;
for (let round = 0; round < %d; round++) {
  const [name, lots] = ["ledger" + round, ["a", "b"]];
  const readers = await Promise.all(lots.map((lot) => open(lot, name)));
  if (%s) for (const reader of readers) await reader.save();
  else await Promise.all(readers.map((reader) => reader.save()));
  readers.forEach((reader) => reader.close());
  for (const lot of lots) {
    await client.write(lot, "while it was down");
    const reader = await open(lot, name);
    await client.write(lot, "later");
    for await (const entry of reader) { skipped += entry.text === "later"; break; }
  }
}
console.log(skipped); process.exit(0);
"""

keelway = python_sdk()
with Network() as net:
    lots, urls = [net.create("a"), net.create("b")], [node.url for node in net.nodes]
    program = node_program(
        net, urls, SCRIPT % (ROUNDS, str(CONTROL).lower()), f'store: files.folderStore("{net.home}/store")'
    )
    typescript, python = int(program.stdout.readline()), 0
    with keelway.connect(urls, net.id, key=own_key(net)) as client:
        for number in range(ROUNDS):
            path = net.home / f"ledger{number}"
            readers = [client.read(lot, "next", follow=True, resume=path) for lot in lots]
            threads = []
            for reader in readers:
                threads.append(background(reader.save, path))
                if CONTROL:
                    threads[-1].join()
            for thread in threads:
                thread.join()
            for lot, reader in zip(lots, readers):
                reader.close()
                client.write(lot, "while it was down")
                with client.read(lot, "next", follow=True, resume=path) as resumed:
                    client.write(lot, "later")
                    python += next(resumed).data == b"later"
finish(
    typescript + python > 0,
    f"in {ROUNDS} restarts after both saves had returned, TypeScript skipped {typescript} bids and Python {python}",
)
