// Promise: after a restart, `connect` sends what the outbox has left, and a write is `expired` only if it never arrived
// in its lifetime (sdk/typescript/README.md). Pausing a node may cost time, and overload is never a reason for `refused`.
//
// An ordered writer with a store and default lifetimes makes 1,000 small writes while it is offline, and the client
// closes. The next run connects while two of three nodes are paused for 5 s. That leaves over 20 s of a sound network,
// and the writes need 0.3 s. All must be saved. With --control the same writes have names, and meet the same pause.
//
// Cause: `recover` (sdk/typescript/src/recovery.ts) gives a writer's lane only to named writes. Each unnamed one gets a
// lane of its own, so after one `unavailable` or `busy` each is sent again after its own random back-off of up to 1 s.
// One that comes before its predecessor is turned away and waits again, so the chain moves by a few writes a second.
// The rest expire, and leave the outbox. A full queue does it too: of 150 writes of 1 MiB, 34 ended `unknown`.
// `client.submit` of an unnamed writer's `unknown` writes, all at once, has the same fault (`Writes.resend`).
const { finish, network, phoneLink, sdk, sleep } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);
const fs = await import("node:fs");
const [COUNT, PAUSE_MS, control] = [1000, 5000, process.argv.includes("--control")];

const net = await network();
const options = { urls: net.urls, network: net.id, key: await sdk.Key.generate() };
const [ns, link] = [await (await sdk.connect(options)).create("orders"), await phoneLink(net.urls[0])];
const store = sdk.folderStore(`${net.home}/store`);
const first = await sdk.connect({ ...options, urls: [link.url], discover: false, store });
link.cut();
await sleep(200);
const [writer, writes, began] = [first.writer(ns, { timeoutMs: 1000 }), [], performance.now()];
for (let order = 0; order < COUNT; order++) {
  await writer.ready();
  writes.push(writer.write(`order ${order}`, control ? { id: `order ${order}` } : {}));
}
await Promise.all(writes);
first.close();
if (performance.now() - began > 10_000) throw new Error("the disk took over 10 s to store the writes");

const children = fs.readFileSync(`/proc/self/task/${process.pid}/children`, "utf8").trim().split(" ").map(Number);
const paused = children.filter((pid) => /\/n[23]$/.test(fs.readlinkSync(`/proc/${pid}/cwd`)));
if (paused.length !== 2) throw new Error("the nodes were not found");
for (const pid of paused) process.kill(pid, "SIGSTOP");
setTimeout(() => paused.forEach((pid) => process.kill(pid, "SIGCONT")), PAUSE_MS);
const next = await sdk.connect({ ...options, store });
if (next.recovered.length !== COUNT) throw new Error(`the outbox has ${next.recovered.length} writes`);
const counts = {};
for (const { outcome, reason } of await Promise.all(next.recovered.map(({ written }) => written)))
  counts[reason ?? outcome] = (counts[reason ?? outcome] ?? 0) + 1;
finish(counts.saved !== COUNT, `after a pause of 5 s, the ${COUNT} recovered writes ended as ${JSON.stringify(counts)}`);
