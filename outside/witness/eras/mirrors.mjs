// The TypeScript client's consumers, for mirrors.py. The argument is "follow", "app" or "group".
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "keelway";
import { profile } from "keelway/node";

const job = process.argv[2];
const cursors = new Map();
const fences = Array(64).fill(0);
const print = (line) => console.log(JSON.stringify(line));

function take(batch) {
  const entries = batch.entries.map(({ ns, seq, time, kind, signer, data, batch }) => {
    return { ns, seq, time, kind, signer, batch, data_b64: Buffer.from(data ?? []).toString("base64") };
  });
  print({ entries });
  for (const [ns, cursor] of batch.cursors ?? []) cursors.set(ns, cursor);
}

function onError(error) {
  throw error;
}

function places(claim) {
  for (const share of claim.shares) fences[share] = Math.max(fences[share], claim.fence);
  return [...cursors.values()];
}

async function turn(client) {
  const resume = cursors.size > 0 ? { resume: [...cursors.values()].join("\n") } : {};
  if (job === "follow") {
    for await (const entries of (await client.read("mixed", { follow: true, ...resume })).batches()) take({ entries });
    return;
  }
  const batches = await (job === "app"
    ? client.readApp("house", { follow: true, onError, ...resume })
    : client.join("typescript", { app: "house", follow: true, leaseMs: 2000, places, onError }));
  const timer = setTimeout(() => batches.close(), 2000 + Math.random() * 10_000);
  try {
    for await (const { claim, ...batch } of batches) {
      if (!claim || claim.shares.every((share) => fences[share] === claim.fence)) take(batch);
    }
  } finally {
    clearTimeout(timer);
  }
}

async function consume() {
  const settings = await profile();
  const client = await connect({ ...settings, urls: settings.urls.toSorted(() => Math.random() - 0.5) });
  for (;;) {
    try {
      await turn(client);
    } catch (error) {
      if (error.recovery) {
        cursors.set(error.ns, error.recovery.cursor);
        print({ undo: error.recovery.cursor });
        continue;
      }
      if (job === "follow") throw error;
      print({ error: String(error) });
    }
    await sleep(Math.random() * 1000);
  }
}

await Promise.all(job === "group" ? [consume(), consume()] : [consume()]);
