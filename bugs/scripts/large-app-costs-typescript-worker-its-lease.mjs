// Promise: a worker "renews the lease in the background", a lease is 1 s to 1 h, and a worker without `follow` ends once
// the group has dealt with everything (docs/groups.md).
//
// An app has 30,000 quiet lots. One TypeScript worker, alone and with no fault, joins with a lease of 1 s and does
// nothing with its batches. It must get each lot's entries. With --control the lease is an hour. LOTS and LEASE_MS change
// the two: with 140,000 lots and the default lease of 10 s, the loop throws `timeout` before its first entry.
//
// Cause: `AppReader.meetListed` (sdk/typescript/src/app-reader.ts) starts every lot's read at once, with no limit. The
// renewal is signed, sent and read back behind all of them, so the lease lapses. The next claim's `takeUp` drops those
// reads and starts them all again, while the dropped ones are still being answered. Rust's worker needs 10 s.
const { finish, network, sdk } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);
const { execFileSync } = await import("node:child_process");
const LOTS = Number(process.env.LOTS ?? 30_000);
const leaseMs = process.argv.includes("--control") ? 3_600_000 : Number(process.env.LEASE_MS ?? 1000);
const PATIENCE_MS = 5 * LOTS;

const net = await network();
const home = `${net.home}/home`;
execFileSync(process.env.KEELWAY_BIN, "ns create - --app house --timeout 60s".split(" "), {
  env: { KEELWAY_HOME: home },
  input: Array.from({ length: LOTS }, (_, at) => `lot-${at}`).join("\n"),
  stdio: ["pipe", "ignore", "ignore"],
});
const client = await sdk.connect(await sdk.profile(undefined, home));
const worker = await client.join("books", { app: "house", leaseMs });
const [seen, began] = [new Set(), performance.now()];

function report(how) {
  const records = JSON.parse(net.cli(`ns show ${worker.group}`)).last_seq;
  finish(
    seen.size < LOTS,
    `with a lease of ${leaseMs} ms the worker ${how} after ${Math.round((performance.now() - began) / 1000)} s, with entries of ` +
      `${seen.size} of ${LOTS} lots, ${records} records in its group's log and ${Math.round(process.memoryUsage().rss / 2 ** 20)} MiB`,
  );
}

setTimeout(() => report("still runs"), PATIENCE_MS);
try {
  for await (const { entries } of worker) for (const { ns } of entries) seen.add(ns);
} catch (error) {
  report(`threw ${error.code}`);
}
report("ended");
