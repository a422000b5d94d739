// Promise: a worker "renews the lease in the background", and with `closes` each namespace's last data is followed by
// a notice (docs/groups.md). A policy may have 2,097,152 keys (docs/limits.md).
//
// An app has 100 lots and 50,000 granted bidders. Each lot has a bid and is closed. One TypeScript worker, with default
// settings and no fault, joins with `closes`. It must be told each close under its first claim. With --control the
// lease is an hour.
//
// Cause: `AppReader.survey` (sdk/typescript/src/app-reader.ts) fetches and decodes each lot's whole policy, with up to
// 1,024 under way and outside the budget for reads. The renewal waits behind their pages, so the lease lapses, and the
// next claim's `takeUp` begins every survey again.
const { finish, network, sdk } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);
const { execFileSync } = await import("node:child_process");
const [LOTS, BIDDERS, PATIENCE_MS] = [100, 50_000, 240_000];

const net = await network();
const home = `${net.home}/home`;
const feed = (args, lines) =>
  execFileSync(process.env.KEELWAY_BIN, `${args} --timeout 60s`.split(" "), {
    env: { KEELWAY_HOME: home },
    input: lines.join("\n"),
    stdio: ["pipe", "ignore", "ignore"],
  });
const [lots, bidders] = [Array.from({ length: LOTS }, (_, at) => `lot-${at}`), []];
while (bidders.length < BIDDERS) bidders.push((await sdk.Key.generate()).public);
feed("ns create - --app house", lots);
feed("app grant house --keys-from -", bidders);
const client = await sdk.connect(await sdk.profile(undefined, home));
for (const lot of lots) [await client.write(lot, "bid"), await client.change(lot, { kind: "close" })].forEach(sdk.saved);

const lease = process.argv.includes("--control") ? { leaseMs: 3_600_000 } : {};
const worker = await client.join("books", { app: "house", closes: true, ...lease });
const [closed, began] = [new Set(), performance.now()];

async function report(how) {
  const took = Math.round((performance.now() - began) / 1000);
  const claims = net.cli(`read ${worker.group}`).split('op\\":\\"claim').length - 1;
  finish(
    closed.size < LOTS || claims > 1,
    `the worker ${how} after ${took} s and ${claims} claims, and was told ${closed.size} of ${LOTS} closes`,
  );
}

setTimeout(() => report("still runs"), PATIENCE_MS);
try {
  for await (const { notices } of worker) for (const { ns } of notices) closed.add(ns);
} catch (error) {
  await report(`threw ${error.code}`);
}
await report("ended");
