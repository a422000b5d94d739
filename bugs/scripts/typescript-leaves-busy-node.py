"""A TypeScript client's reads fail as `busy` while a member's link is delivering at full speed, and the client leaves its healthy node again and again.

Three members can each send 10 Mbit/s to their peers. One client, at a fourth node, has 30 reads of two entries of 1 MB, and bids twice a second.
All reads must end well. With --control the same limit is on the client's own link. With --python the client is Python's.
"""

from hostkit import *

READS = 30
PROGRAM = """
await client.head("lot");
setInterval(() => client.write("other", "bid"), 500);
const ends = await Promise.all(Array.from({ length: %d }, async () => {
  try { for await (const entry of await client.read("lot", { from: 3 })); return "whole"; } catch (error) { return error.code; }
}));
console.log(JSON.stringify(ends)); process.exit(0);
"""

with Network(4, found=("--no-tickets", "--members", "3")) as net:
    net.create("lot", "--own-committee"), net.create("other")
    net.ok("write", "lot", "--lines", stdin="".join(os.urandom(500_000).hex() + "\n" for _ in range(2)))
    seated = net.ok("ns", "show", "lot")[0]["members"]
    gateway = next(node for node in net.nodes if node.name not in seated)
    if CONTROL:
        sh(
            "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 1514"
        )
        sh("iptables -t mangle -A OUTPUT -p tcp --sport 7400 -j CLASSIFY --set-class 1:1")
    else:
        shape({node: 10 for node in net.nodes})
    began, left = time.monotonic(), []
    if "--python" in sys.argv:
        keelway, ends = python_sdk(), []
        client = keelway.connect([gateway.url], net.id, key=own_key(net))
        client.head("lot")

        def read():
            try:
                ends.append(list(client.read("lot", 3)) and "whole")
            except keelway.ReadError as error:
                ends.append(repr(error)[:60])

        threads = [background(read) for _ in range(READS)]
        while any(thread.is_alive() for thread in threads):
            client.write("other", "bid"), time.sleep(0.5)
    else:
        options = "discover: false, onStatus: (now) => now.connected || console.error(now.why)"
        program = node_program(net, [gateway.url], PROGRAM % READS, options, stderr=subprocess.PIPE)
        left = collect(program.stderr)
        ends = json.loads(program.stdout.read())
    took = time.monotonic() - began
failed = [end for end in ends if end != "whole"]
finish(
    failed,
    f"{len(failed)} of {READS} reads failed in {took:.0f} s {set(failed) or ''}; the client left its node {len(left)} times",
)
