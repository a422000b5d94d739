"""Programs that reach their network through one URL, as behind a load balancer, are never told that a restore has shortened a log.

The nodes advertise URLs that the clients cannot reach, and a TCP balancer stands before them. A Python program, a TypeScript program and `keelway read`
follow a lot. The network is restored from backups that lack the last 20 bids, as docs/recovery.md says. docs/clients.md says that the follows then fail.
They get no error and no entry, and the programs drop their connections for ever. With --control the advertised URLs can be reached."""

import fieldnet
from restorekit import *

keelway = python_sdk()
SCRIPT = """
let drops = 0;
const watcher = await keelway.connect({ ...options, onStatus: (status) => (drops += !status.connected) });
(async () => {
  try {
    for await (const entry of await watcher.read("lot", { follow: true })) console.log(entry.text);
  } catch (error) {
    console.log("ERROR", error.code);
  }
})();
for await (const line of (await import("node:readline")).createInterface({ input: process.stdin })) {
  const [began, before, told] = [Date.now(), drops, {}];
  let count = 0;
  for (; Date.now() - began < 10_000; count++) {
    const { outcome } = await watcher.write("other", "bid", { timeoutMs: 10_000 });
    told[outcome] = (told[outcome] ?? 0) + 1;
  }
  console.error(`typescript, 10 s of writes to another lot: ${JSON.stringify(told)}, and ${drops - before} lost connections`);
}
"""
if not CONTROL:
    init = fieldnet.Node.init
    fieldnet.Node.init = lambda node, *flags: init(node, *flags, url=f"http://127.0.0.1:{free_port()}")

with Network() as net:
    ns, _ = net.create("lot"), net.create("other")
    balancer = Relay(*(node.client for node in net.nodes))
    net.ok("profile", "add", "outside", "--network", net.id, "--node", balancer.url, "--key", "me")
    [node.stop() for node in net.nodes]
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / "backup")
    [node.start() for node in net.nodes]
    wait(lambda: net.run("write", "other", "x")[0] == 0, 30) or setup_failed("no quorum after the backups")

    python, got = keelway.connect(balancer.url, net.id, key=own_key(net)), {"python": []}
    program = node_program(net, [balancer.url], SCRIPT)
    got["typescript"] = collect(program.stdout)
    cursor = net.home / "lot.cursor"
    net.spawn(
        "read",
        "lot",
        "--follow",
        "--raw",
        "--cursor",
        cursor,
        "--profile",
        "outside",
        stdout=open(net.home / "read.out", "a"),
        stderr=subprocess.STDOUT,
    )
    net.children.append(subprocess.Popen(["tail", "-fn+1", net.home / "read.out"], stdout=subprocess.PIPE))
    got["command"] = collect(net.children[-1].stdout)

    def follow():
        try:
            for entry in python.read("lot", follow=True):
                got["python"].append(bytes(entry.data).decode())
        except Exception as error:
            got["python"].append(f"ERROR {error!r}")

    def other_lot():
        program.stdin.write("\n"), program.stdin.flush()
        began, told = time.monotonic(), {}
        while time.monotonic() < began + 10:
            try:
                word = python.write("other", "bid") and "saved"
            except keelway.WriteError as error:
                word = type(error).__name__
            told[word] = told.get(word, 0) + 1
        print(f"python, 10 s of writes to another lot: {told}", flush=True)

    background(follow)
    net.ok("write", "lot", "--lines", stdin="".join(f"lost {n}\n" for n in range(20)))
    wait(lambda: all("lost 19" in lines for lines in got.values()), 20) or setup_failed(
        f"the follows did not start: {got}"
    )
    time.sleep(1)
    shutil.copy(cursor, net.home / "copy.cursor")
    put_back(net.nodes, "backup")
    recover(net, "lot", "other", flags=[f"--at={node.name}={node.url}" for node in net.nodes])
    wait(lambda: net.run("write", "lot", "new bid", "--id", "new")[0] == 0, 40) or setup_failed("the restore failed")
    has_ended = lambda lines: lines[-1] != "lost 19"
    before = balancer.accepted
    wait(lambda: all(map(has_ended, got.values())), 45)
    print(f"the balancer took {balancer.accepted - before} connections meanwhile", flush=True)
    other_lot()
    code, _, why = net.text("read", "lot", "--cursor", net.home / "copy.cursor", "--profile", "outside")
    print(f"a new `read --cursor` exits {code}: {why[:300]}")
    last = {name: lines[-1][:70] for name, lines in got.items()}
    silent = [name for name, lines in got.items() if not has_ended(lines)]
    python.close()
finish(
    silent or code != 6,
    f"55 s after the restore, these follows have neither an error nor the new bid: {silent}. Last lines: {last}",
)
