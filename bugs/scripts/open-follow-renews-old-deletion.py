"""A program that deletes what its follow has given it must not drop a later era's writes, which it has never been given.

A Python and a TypeScript archiver each follow a namespace, and are busy with entry 11. A recovery loses five entries, and new writes
are saved at 8 to 13. Each then deletes its namespace, before it has asked for more or had any error. With --control the reads do not follow.
"""

from closingkit import *

PYTHON = """for entry in client.read("python", follow=%s):
    if entry.seq == 11:
        input("busy\\n")
        try:
            client.delete("python")
        except keelway.NotYet:
            pass
        break"""
TYPESCRIPT = """for await (const entry of await client.read("typescript", { follow: %s }))
    if (entry.seq === 11) {
      console.log("busy");
      await new Promise((done) => process.stdin.once("data", done));
      await client.change("typescript", { kind: "delete" });
      process.exit();
    }"""
NAMES = ("python", "typescript")

with Network(*THREE) as net:
    spaces, urls = [net.create(name) for name in NAMES], [node.url for node in net.nodes]
    for name in NAMES:
        save(net, "kept", 5, name)
    backup = take_backup(net, "night", *spaces)
    for name in NAMES:
        save(net, "lost", 5, name)
    follow = not CONTROL
    archivers = [python_program(net, urls, PYTHON % follow), node_program(net, urls, TYPESCRIPT % json.dumps(follow))]
    all(child.stdout.readline() == "busy\n" for child in archivers) or setup_failed("an archiver lacks entries")
    recover_from(net, backup, *spaces)
    saved = {name: save(net, "new", 6, name) for name in NAMES}
    time.sleep(10)  # The clients connect again.
    for child in archivers:
        child.communicate("\n", timeout=70)
        child.returncode and setup_failed("an archiver failed")
    gone = {name: sorted(saved[name].keys() - {entry["seq"] for entry in net.run("read", name)[1]}) for name in NAMES}
finish(any(gone.values()), f"these saved writes are gone, and no archiver was given them: {gone}")
