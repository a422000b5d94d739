"""A new client on a link of 8 Mbit/s cannot read 16 lots of 1 MB each, which take 16 s, once their committee has replaced a member.

It asks for the first pages at once. The first to come needs a charter, and the answer to that waits behind the other pages. After 10 s the client calls
the node a liar, drops all that it has, and begins again. It is one TypeScript read of the list, and allows 60 s a page.
With --python it is a Python read of each lot, which only takes twice as long and passes.
With --control the client first asks for each lot's head, and so knows the charters.
"""

from hostkit import *

TIMEOUT_S = 60
PROGRAM = """
const lots = %s;
if (%s) for (const lot of lots) await client.head(lot);
let bids = 0, end = "whole";
try { for await (const entry of await client.read(lots)) bids += entry.kind === "data"; } catch (error) { end = error.code; }
console.log(JSON.stringify([bids, end])); process.exit(0);
"""


def typescript(net, url):
    options = f"timeoutMs: {TIMEOUT_S}000, onStatus: (now) => now.connected || console.error(now.why.slice(0, 60))"
    return json.loads(
        node_program(net, [url], PROGRAM % (json.dumps(LOTS), json.dumps(CONTROL)), options).stdout.read()
    )


def python(net, url):
    keelway, bids, ends = python_sdk(), [], ["whole"]
    client = keelway.connect([url], net.id, key=own_key(net), timeout=TIMEOUT_S)
    for lot in LOTS if CONTROL else []:
        client.head(lot)

    def read(lot):
        try:
            bids.extend(entry.seq for entry in client.read(lot) if entry.kind == "data")
        except keelway.ReadError as error:
            ends.append(type(error).__name__)

    for thread in [background(read, lot) for lot in LOTS]:
        thread.join()
    return len(bids), ends[-1]


with Network(4, found=("--no-tickets", "--members", "3")) as net:
    # The lots share a committee, which then replaces a member.
    show = lambda name: net.ok("ns", "show", name)[0]
    names = [f"lot{number}" for number in range(400)]
    ids = [made["ns"] for made in net.ok("ns", "create", "-", stdin="\n".join(names))]
    LOTS = [name for _, name in sorted(zip(ids, names))[:16]]
    if show(LOTS[0])["committee"] != show(LOTS[-1])["committee"]:
        raise RuntimeError("the lots have two committees")
    for lot in LOTS:
        net.ok("write", lot, "--lines", stdin="".join(os.urandom(2500).hex() + "\n" for _ in range(200)))
    leaving = show(LOTS[0])["members"][0]
    net.ok("node", "drain", leaving, "--key", f"op-{leaving}")
    if not wait(lambda: leaving not in show(LOTS[0])["members"], 40):
        raise RuntimeError("the committee has not moved")
    time.sleep(2)
    sh(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 8mbit quantum 1514"
    )
    sh("iptables -t mangle -A OUTPUT -p tcp --sport 7400 -j CLASSIFY --set-class 1:1")
    client, began = python if "--python" in sys.argv else typescript, time.monotonic()
    bids, end = client(net, net.nodes[0].url)
    sent = int(subprocess.getoutput("tc -s class show dev lo").split("Sent ")[1].split()[0])
finish(
    end != "whole",
    f"{client.__name__} got {bids} of {200 * len(LOTS)} bids, and ended as {end} after {time.monotonic() - began:.0f} s and {sent / 1e6:.0f} MB",
)
