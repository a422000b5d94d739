"""On a disk that fills up, TypeScript's `folderStore` puts a cut-off file in place and reports success.

The store is on a tmpfs of 512 KiB, in a mount namespace of the program's own. A cursor of 60 lots is saved with one page free, and a write of
10 kB is stored offline with one page free. Then the space is freed and the program starts again. --control leaves the disk empty.
"""

from fieldkit import *

control = "--control" in sys.argv
dist = (Path(os.environ.get("KEELWAY_TS", "sdk/typescript")).resolve() / "dist/src").as_uri()
PROGRAM = r"""
import fs from "node:fs";
const [dist, disk, control] = process.argv.slice(1);
const sdk = { ...(await import(`${dist}/index.js`)), ...(await import(`${dist}/node.js`)) };
const fill = () => {
  const { bavail, bsize } = fs.statfsSync(disk);
  if (control === "False") fs.appendFileSync(`${disk}/other`, Buffer.alloc(bavail * bsize - 4096));
};
const free = () => fs.rmSync(`${disk}/other`, { force: true });
const attempt = (work) => work().then((said) => said ?? "ok", (error) => `throws "${error.message}"`);
const options = { ...(await sdk.profile()), store: sdk.folderStore(`${disk}/store`) };
const lots = Array.from({ length: 60 }, (_, n) => `lot ${n}`);

let client = await sdk.connect(options);
await Promise.all(lots.map((lot) => client.create(lot)));
const reader = await client.read(lots, { savedAs: "ledger" });
for await (const _ of reader);
await reader.save();
await new Promise((done) => setTimeout(done, 300));
fill();
const save = await attempt(() => reader.save());
free();
const resume = await attempt(async () => {
  for await (const _ of await client.read(lots, { savedAs: "ledger" })) return "repeats entries";
});
client.close();

// The way to the node goes, and the write stays in the outbox.
client = await sdk.connect({ ...options, urls: process.env.RELAY, discover: false });
console.log("cut");
await new Promise((go) => process.stdin.once("data", go));
fill();
const write = await attempt(async () => (await client.write("lot 0", "x".repeat(10_000), { timeoutMs: 500 })).outcome);
client.close();
free();
const restart = await attempt(async () => {
  client = await sdk.connect(options);
  return `recovers [${await Promise.all(client.recovered.map(async ({ written }) => (await written).outcome))}]`;
});
console.log(JSON.stringify({ save, resume, write, restart }));
process.exit(0);
"""
with Network() as net:
    (disk := net.home / "disk").mkdir()
    is_cut = []
    relay = Relay(net.nodes[0].client, mute=lambda _: bool(is_cut))
    program = subprocess.Popen(
        [
            "unshare",
            "-rm",
            "sh",
            "-c",
            'mount -t tmpfs -o size=512k none "$0" && exec "$@"',
            disk,
            "node",
            "--input-type=module",
            "-e",
            PROGRAM,
            dist,
            disk,
            str(control),
        ],
        env={**net.env, "RELAY": relay.url},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    net.children.append(program)
    if program.stdout.readline() != "cut\n":
        print("setup failed: the program did not run on its own tmpfs")
        sys.exit(2)
    is_cut.append(True)
    print(file=program.stdin, flush=True)
    saw = json.loads(program.stdout.readline())
    stands = (
        saw["resume"] != "ok"
        or (saw["write"] == "unknown" and saw["restart"] != "recovers [saved]")
        or saw["restart"].startswith("throws")
    )
    finish(
        stands, "save: {save}, and resuming: {resume}; write: {write}, and the next connect: {restart}".format(**saw)
    )
