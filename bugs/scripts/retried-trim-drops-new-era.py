"""Retrying a trim under its ID, as the documents say to, must not drop writes that a later era saved.

An archiver reads eleven entries of each of two namespaces. A recovery loses five of each, and new writes are saved at 8 to 13.
The archiver, which reads nothing more, now trims what it has read: one namespace in Python, and one in TypeScript. Told
`not_yet`, it retries under the same ID. With --control it does not retry.
"""

from closingkit import *

PYTHON = """last = max(entry.seq for entry in client.read("%(ns)s"))
print(last)
input()
said, id = [], None
for _ in range(%(tries)d):
    try:
        client.trim("%(ns)s", last + 1, id=id)
        said.append("saved")
        break
    except keelway.NotYet as error:
        said, id = [*said, error.reason], error.id
        time.sleep(1)
    except keelway.Refused as error:
        said.append(error.reason)
        break
print(json.dumps(said))"""
TYPESCRIPT = """let [last, said, id] = [0, [], undefined];
    for await (const entry of await client.read("%(ns)s")) last = entry.seq;
    console.log(String(last));
    await new Promise((go) => process.stdin.once("data", go));
    while (said.length < %(tries)d) {
      const written = await client.change("%(ns)s", { kind: "trim", floor: last + 1 }, { id });
      said.push(written.reason ?? written.outcome);
      if (written.outcome !== "not_yet") break;
      id = written.id;
      await sleep(1000);
    }
    console.log(JSON.stringify(said));
    process.exit();"""

with Network(*THREE) as net:
    spaces, urls, tries = [net.create("one"), net.create("two")], [node.url for node in net.nodes], 1 if CONTROL else 3
    for ns in spaces:
        save(net, "kept", 5, ns)
    backup = take_backup(net, "night", *spaces)
    for ns in spaces:
        save(net, "lost", 5, ns)
    archivers = [
        python_program(net, urls, PYTHON % {"ns": spaces[0], "tries": tries}),
        node_program(net, urls, TYPESCRIPT % {"ns": spaces[1], "tries": tries}),
    ]
    all(child.stdout.readline().strip() == "11" for child in archivers) or setup_failed("an archiver did not read")
    recover_from(net, backup, *spaces)
    saved = [save(net, "new", 6, ns) for ns in spaces]
    for child in archivers:
        print(file=child.stdin, flush=True)
    said = [last_answer(child) or setup_failed("an archiver failed") for child in archivers]
    gone = [sorted(new.keys() - {entry["seq"] for entry in net.ok("read", ns)}) for ns, new in zip(spaces, saved)]
finish(any(gone), f"Python's and TypeScript's trims are told {said}, and of the new era's saved writes {gone} are gone")
