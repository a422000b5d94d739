"""Programs that keep running while their network is restored from backups never work again, once its committee moves.

A network of five is backed up while stopped. Its committee moves, and a Python client, a TypeScript client and `keelway proxy` each read a head.
No write is made after the backups. All nodes are put back and recovered, and later the committee moves again, to other nodes.
Each program then writes one bid. --control makes the backups after the first move."""

from restorekit import *

keelway = python_sdk()
SCRIPT = """
console.log("ready");
for await (const line of (await import("node:readline")).createInterface({ input: process.stdin })) {
  if (line === "head") console.log(JSON.stringify(await client.head("lot").then((head) => head.lastSeq, (error) => error.code)));
  else console.log(JSON.stringify(await client.write("lot", line).then((written) => written.seq ?? written.outcome)));
}
"""

with Network(5, found=("--no-tickets", "--members", "3"), before_start=repair(balance=False)) as net:
    urls, ns = [node.url for node in net.nodes], net.create("lot")
    members = lambda: sorted(net.ok("ns", "show", "lot")[0]["members"])
    first = members()
    spare = [node.name for node in net.nodes if node.name not in first]

    def move_to(names):
        net.ok("ns", "move", "lot", "--to", ",".join(names), "--config", configs(net), "--timeout", "40s")
        wait(lambda: members() == sorted(names), 30) or setup_failed("the committee did not move")
        time.sleep(2)

    move_to(first)
    if not CONTROL:
        copy_folders(net, "backup")
    move_to([*first[:2], spare[0]])
    if CONTROL:
        copy_folders(net, "backup")

    python = keelway.connect(urls, net.id, key=own_key(net), timeout=15)
    program = node_program(net, urls, SCRIPT, "timeoutMs: 15_000")
    program.stdout.readline()
    proxy = json.loads(net.spawn("proxy", "--json", stdout=subprocess.PIPE).stdout.readline())
    bearer = {"Authorization": f"Bearer {proxy['token']}"}

    def typescript(line):
        program.stdin.write(line + "\n"), program.stdin.flush()
        return json.loads(program.stdout.readline())

    def by_python(bid):
        try:
            return python.write("lot", bid).seq
        except keelway.WriteError as error:
            return type(error).__name__.lower()

    def by_proxy(bid):
        try:
            answer = json.load(
                HTTP.open(urllib.request.Request(f"{proxy['url']}/v1/ns/lot/entries", bid.encode(), bearer))
            )
        except urllib.error.HTTPError as error:
            answer = json.load(error)
        return answer["seq"] or answer["outcome"]

    def bid(when):
        told = {
            name: write(f"{name} {when}")
            for name, write in (("python", by_python), ("typescript", typescript), ("proxy", by_proxy))
        }
        print(f"{when}: {told}", flush=True)
        return told

    python.head("lot"), typescript("head"), get(f"{proxy['url']}/v1/ns/lot/entries", **bearer)
    restore(net, "backup", "lot")
    bid("after the restore")
    move_to([first[2], *spare])
    bid("after the move")
    told = bid("later")
    print(
        "heads:",
        typescript("head"),
        "; a new client:",
        net.text("write", "lot", "new")[:2],
        "; status exits",
        net.text("status")[0],
    )
    print("the log:", payloads(net, "lot"))
    python.close()
finish(
    not all(isinstance(seq, int) for seq in told.values()),
    f"on a healthy network, the running programs' bids end as {told}",
)
