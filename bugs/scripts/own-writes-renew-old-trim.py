"""A receipt for a number must not let a trim of what was read at that number drop a later era's writes.

A home, a Python program and a TypeScript program each read eleven entries for an archive. A recovery loses five, and each
saves new writes at 8 to 13. Each then trims the eleven that it has read. With --control another home saves the new writes.
"""

from closingkit import *

PYTHON = """last = list(client.read("python"))[-1].seq
input("busy\\n")
for _ in range(%d):
    client.write("python", "new")
try:
    client.trim("python", last + 1)
except keelway.NotYet:
    pass"""
TYPESCRIPT = """let last;
    for await (const entry of await client.read("typescript")) last = entry.seq;
    console.log("busy");
    await new Promise((done) => process.stdin.once("data", done));
    for (let left = %d; left > 0; left--) keelway.saved(await client.write("typescript", "new"));
    await client.change("typescript", { kind: "trim", floor: last + 1 });
    process.exit();"""
NAMES = ("command", "python", "typescript")

with Network(*THREE) as net:
    spaces, urls = [net.create(name) for name in NAMES], [node.url for node in net.nodes]
    for name in NAMES:
        save(net, "kept", 5, name)
    backup = take_backup(net, "night", *spaces)
    for name in NAMES:
        save(net, "lost", 5, name)
    own, home = 0 if CONTROL else 6, ("--home", shutil.copytree(net.home / "home", net.home / "archiver"))
    last = net.ok("read", "command", *home)[-1]["seq"]
    archivers = [python_program(net, urls, PYTHON % own), node_program(net, urls, TYPESCRIPT % own)]
    all(child.stdout.readline() == "busy\n" for child in archivers) or setup_failed("an archiver lacks entries")
    recover_from(net, backup, *spaces)
    for name in NAMES * CONTROL:
        save(net, "new", 6, name)
    for _ in range(own):
        net.ok("write", "command", "new", *home)
    net.run("ns", "trim", "command", "--below", last + 1, *home)
    for child in archivers:
        child.communicate("\n", timeout=70)
        child.returncode and setup_failed("an archiver failed")
    gone = {name: sorted({*range(8, 14)} - {entry["seq"] for entry in net.ok("read", name)}) for name in NAMES}
finish(any(gone.values()), f"these saved writes are gone, and no archiver has read them: {gone}")
