"""A deletion that the last survivor has carried out, but was too full to store, must outlast a recovery.

Four lots are deleted while one member's disk is full, and the other two members then lose their disks. The command line
resumes one lot and TypeScript another, and both must refuse writes. The owner has written to the others while they were shut,
which no deletion covers, so those must stay. With --control the disk has room.
"""

from recordkit import *

SDK = Path(os.environ["KEELWAY_TS"]) / "dist/src"
RESUME = f"""
import {{ connect }} from "{SDK}/index.js";
import {{ profile }} from "{SDK}/node.js";
const client = await connect(await profile());
console.log((await client.resume(process.argv[1], {{ timeoutMs: 30000 }})).outcome);
await client.close();
"""


def scene(net):
    *lost, full = net.found(small_disks=True)
    lots = {name: net.run("ns", "create", name)["ns"] for name in ("cli", "ts", "cli-used", "ts-used")}
    net.run("ns", "create", "other")
    for name in lots:
        net.run("write", name, "<a deleted bid>")
    until(
        "the member has all",
        lambda: net.command("node", "backup", "f.kwb", "--replace", *config(full)) and has_all(net),
    )
    if not CONTROL:
        full.leave_free(200)
        is_full = lambda: all(seat["too_full"] for seat in full.status()["replicas"])
        until("it is left behind", lambda: net.command("write", "other", "more") and is_full())
    for name in lots:
        net.run("ns", "delete", name)
    for _ in range(90):
        if subprocess.run(["grep", "-rqaF", "<a deleted bid>", full.data], capture_output=True).returncode == 1:
            break
        time.sleep(1)
    for node in lost:
        node.stop()
    for node in lost:
        shutil.rmtree(node.data)
        node.start("--new-disk")
    full.leave_free(4000)
    until("it has room", lambda: not any(seat["too_full"] for seat in full.status()["replicas"]))
    net.run("node", "backup", "f.kwb", "--replace", *config(full))
    net.run("recover", "plan", "f.kwb", "--out", "plan")
    net.run("sign", "plan", "--key", "steward"), net.run("recover", "apply", "plan", "--timeout", "30s")

    found = {}
    for name, ns in list(lots.items())[: 2 if CONTROL else 4]:
        if name.endswith("used"):
            net.run("ns", "resume", name, "--shut", "--timeout", "30s"), net.run("write", name, "new")
        if name.startswith("cli"):
            net.command("ns", "resume", name, "--timeout", "30s")
        else:
            said = subprocess.check_output(["node", "--input-type=module", "-e", RESUME, ns], env=net.env, text=True)
            assert said.strip() in ("saved", "refused"), said
        found[name] = json.loads(net.command("write", name, "late", "--json").stdout)["outcome"]
    return list(found.values()) != ["refused", "refused", "saved", "saved"][: len(found)], f"later writes are {found}"


def config(node):
    return "--config", node.folder / "node.toml"


def has_all(net):
    return (net.folder / "f.kwb").read_bytes().count(b"<a deleted bid>") == 4


main(scene)
