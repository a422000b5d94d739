"""A TypeScript writer that has been idle until its last write is forgotten must go on in order, and double nothing.

Two writers save a line each. Three hours pass, and the log is trimmed. Each then sends three lines at once, one writer
with names and one without, and the first lines' bytes are sent again. With --control nothing is trimmed.
"""

import stresslib
from decreekit import *

PROGRAM = """
import { once } from "node:events";
const [folder, network, ns, ...urls] = process.argv.slice(1);
const { connect, Key } = await import(`${folder}/dist/src/index.js`);
const client = await connect({ urls, network, key: await Key.generate() });
const writers = { plain: client.writer(ns), named: client.writer(ns) };
const first = await Promise.all(Object.entries(writers).map(([name, writer]) => writer.write(`${name} 1`)));
console.log("idle");
await once(process.stdin, "data");
const later = Object.entries(writers).flatMap(([name, writer]) =>
  [2, 3, 4].map((n) => writer.write(`${name} ${n}`, name === "named" ? { id: `line ${n}` } : {})),
);
const words = async (all) => (await Promise.all(all)).map(({ outcome, reason }) => reason ?? outcome);
console.log(JSON.stringify([await words(later), await words(first.map(({ write }) => client.submit(write)))]));
client.close();
process.stdin.destroy();
"""

with Network(3, THREE, STILL) as net:
    clock = net.home / "clock"
    clock.write_text("+0")
    ns = bytes.fromhex(net.create("orders", "--open"))
    probe = stresslib.Key().write(ns, stresslib.data(b"probe"))
    told = lambda: stresslib.Socket(net.nodes[0].client).submit(probe, 2)[0]
    wait(lambda: told() == "saved", 20)
    net.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    words = ["node", "--input-type=module", "-e", PROGRAM, os.environ["KEELWAY_TS"], net.id, ns.hex()]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    program = subprocess.Popen([*words, *(node.url for node in net.nodes)], env=net.env, **pipes)
    net.children.append(program)
    program.stdout.readline() == "idle\n" or setup_failed("the program did not start")
    for hours in 1, 3:
        cut_power(net.nodes)
        clock.write_text(f"+{hours}h")
        power_on(net.nodes)
        floor = max(save(net, "filler", 100))
        CONTROL or net.ok("ns", "trim", "orders", "--below", floor)
        time.sleep(8)
    CONTROL or wait(lambda: told() != "saved", 60) or setup_failed("no ID is forgotten")
    time.sleep(12)
    later, repeats = json.loads(program.communicate("go\n", timeout=90)[0])
    lines = [entry.get("data", "") for entry in net.ok("read", "orders", "--from", floor + 1)]
by_writer = [[line[-1] for line in lines if line.startswith(name)] for name in ("plain", "named")]
finish(
    later != ["saved"] * 6 or by_writer != [["2", "3", "4"]] * 2 or {*repeats} - {"saved", "forgotten"},
    f"the later lines are {later}, the log has {by_writer}, and the repeats are {repeats}",
)
