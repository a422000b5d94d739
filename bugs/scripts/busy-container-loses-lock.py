"""Two containers share a folder, and save the places of different lots under one name. The first one's disk takes 7 s for each flush, while
its outbox stores a few bids. Its claim is then not renewed, though it runs, and the second container's saved place is erased. That reader starts
from `next`, so after a restart it skips bids. With --control both programs are in one container."""

from operatorkit import *

python_sdk()
FIRST = """
const reader = await client.read("lot1", { follow: true, savedAs: "ledger" });
await reader.save();
console.log("ready");
await new Promise((go) => process.stdin.once("data", go));
const saving = reader.save();
await sleep(300);
for (let bid = 0; bid < 8; bid++) void client.write("lot1", "bid");
console.log("saving");
await saving;
console.log("saved");
"""
SECOND = """
const reader = await client.read("lot2", { from: "next", follow: true, savedAs: "ledger" });
console.log("ready");
await new Promise((go) => process.stdin.once("data", go));
await reader.save();
console.log("saved");
"""
AGAIN = """
for await (const entry of await client.read("lot2", { from: "next", savedAs: "ledger" })) console.log(entry.text);
client.close();
"""
with Network() as net:
    net.create("lot1"), net.create("lot2")
    urls, store = [node.url for node in net.nodes], f'store: files.folderStore("{net.home}/store")'
    first = node_program(net, urls, FIRST, store)
    contained = net.home / "bin"
    contained.mkdir()
    (contained / "node").write_text(f'#!/bin/sh\nexec unshare -pf --kill-child {shutil.which("node")} "$@"\n')
    (contained / "node").chmod(0o755)
    second = node_program(
        net, urls, SECOND, store, env={} if CONTROL else {"PATH": f"{contained}:{os.environ['PATH']}"}
    )
    said = [collect(first.stdout), collect(second.stdout)]
    wait(lambda: all(said), 30) or setup_failed("the programs did not start")
    slow = [
        "strace",
        "-qf",
        "-o",
        "/dev/null",
        "-e",
        "trace=fsync",
        "-e",
        "inject=fsync:delay_enter=7000000",
        "-p",
        str(first.pid),
    ]
    net.children.append(subprocess.Popen(slow))
    time.sleep(2)
    first.stdin.write("\n"), first.stdin.flush()
    wait(lambda: "saving" in said[0], 10) or setup_failed("the first did not save")
    second.stdin.write("\n"), second.stdin.flush()
    wait(lambda: all("saved" in lines for lines in said), 90) or setup_failed(f"the saves did not end: {said}")
    first.kill(), second.kill()
    places = (net.home / "store/cursor-ledger.keelway").read_text().count("\n") + 1
    net.ok("write", "lot2", "the winning bid")
    got = node_program(net, urls, AGAIN, store).stdout.read().split("\n")[:-1]
finish(not got, f"both saves were confirmed, the cursor has {places} of 2 places, and the restarted reader got {got}")
