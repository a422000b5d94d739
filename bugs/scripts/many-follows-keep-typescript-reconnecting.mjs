// Promise: a connection may have 65,536 follows (docs/limits.md), and a follow outlasts crashes (docs/guarantees.md).
//
// A TypeScript reader follows 60,000 quiet namespaces through one of three nodes, which is then killed. The two others
// stay sound. A bid is written to each of 20 namespaces. The reader must get them, and no sound node may close its
// connection more than twice. With --control it follows 5,000. LOTS changes the number.
//
// Cause, by reading: when a node is lost, `Feed.nameCursor` (sdk/typescript/src/feed.ts) opens a fill for every follow.
// `Queries.connected` sends them all at once, since `FOLLOWS_ASKED` paces only the follows. Their answers pass the 32 MiB
// that a node queues for one connection (crates/node/src/outbox.rs), it closes, and the next node gets the same burst.
const { finish, network, sdk, sleep } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);
const [fs, { execFileSync }] = [await import("node:fs"), await import("node:child_process")];
const [LOTS, BIDS] = [process.argv.includes("--control") ? 5000 : Number(process.env.LOTS ?? 60_000), 20];

const net = await network();
const [home, lots] = [`${net.home}/home`, Array.from({ length: LOTS }, (_, at) => `lot-${at}`)];
execFileSync(process.env.KEELWAY_BIN, "ns create - --timeout 60s".split(" "), {
  env: { KEELWAY_HOME: home },
  input: lots.join("\n"),
  stdio: ["pipe", "ignore", "ignore"],
});
const options = { ...(await sdk.profile(undefined, home)), urls: net.urls };
let [closings, bids] = [0, 0];
const onStatus = ({ url, why }) => void (closings += why === "the connection was closed" && !url.includes(net.urls[0].slice(7)));
const client = await sdk.connect({ ...options, onStatus });
const reader = await client.read(lots, { follow: true, from: "next" });
void (async () => {
  for await (const _ of reader) bids++;
})();
await sleep(1000);

const children = fs.readFileSync(`/proc/self/task/${process.pid}/children`, "utf8").trim().split(" ").map(Number);
if (!client.url.includes(net.urls[0].slice(7))) throw new Error("the reader has left the first node");
process.kill(children.find((pid) => fs.readlinkSync(`/proc/${pid}/cwd`).endsWith("/n1")), "SIGKILL");
const [began, bidder] = [performance.now(), await sdk.connect({ ...options, urls: net.urls.slice(1) })];
for (let bid = 1; bid <= BIDS; bid++) void bidder.write(lots[(bid * LOTS) / BIDS - 1], "bid", { lifetimeMs: 90_000, timeoutMs: 90_000 });
while (bids < BIDS && performance.now() - began < 90_000) await sleep(100);
finish(
  bids < BIDS || closings > 2,
  `with ${LOTS} follows, the reader had ${bids} of ${BIDS} bids ${Math.round((performance.now() - began) / 1000)} s after the kill, ` +
    `and sound nodes closed its connection ${closings} times`,
);
