// Drives the TypeScript client for typescript_sdk.py, and prints what it returns as JSON lines.
// Arguments: the jobs as JSON, a key file, the network ID, and URLs. Writing ends with stdin.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "keelway";
import { keyFile } from "keelway/node";

const [jobs, keyPath, network, ...urls] = process.argv.slice(2);
const { write: ns, follow: followed, batches } = JSON.parse(jobs);
const client = await connect({ urls, network, key: await keyFile(keyPath) });
const timeoutMs = 3000;
const now = () => Number(process.hrtime.bigint()) / 1e9; // The same clock as the record's.
const print = (line) => console.log(JSON.stringify({ ...line, done: now() }));
let running = true;
process.stdin.on("end", () => (running = false)).resume();

function report(payload, sent, written, pipeline = "") {
  const { outcome, seq = null, lastSeq, reason = null, id = null } = written;
  print({ payload, sent, pipeline, outcome, seq, last_seq: lastSeq, reason, id });
}

async function single() {
  while (running) {
    const payload = batches && Math.random() < 0.5 ? [randomUUID(), randomUUID(), randomUUID()] : randomUUID();
    const send = () => client[Array.isArray(payload) ? "writeBatch" : "write"](ns, payload, { timeoutMs });
    let write;
    for (let verdicts = 0; verdicts < 2; ) {
      const sent = now();
      const written = await (write ? client.submit(write, { timeoutMs }) : send());
      report(payload, sent, written);
      write = written.write ?? write;
      if (["saved", "refused"].includes(written.outcome)) verdicts++;
    }
    const asked = now();
    const head = await client.head(ns).catch(() => undefined);
    if (head) print({ asked, size: head.lastSeq });
    await sleep(25);
  }
}

async function ordered() {
  while (running) {
    const [writer, pipeline, writes] = [client.writer(ns, { timeoutMs }), randomUUID(), []];
    const isBurst = batches && Math.random() < 0.25;
    while (writes.length < (isBurst ? 1500 : 200)) {
      const payload = randomUUID();
      writes.push([payload, now(), writer.write(payload)]);
      if (!isBurst || writes.length % 50 === 0) await sleep(5);
    }
    for (const [payload, sent, written] of writes) report(payload, sent, await written, pipeline);
  }
}

async function follow() {
  for await (const page of (await client.read(followed, { follow: true })).batches()) {
    const entries = page.map(({ seq, time, kind, signer, data, batch }) => {
      return { seq, time, kind, signer, batch, data_b64: Buffer.from(data ?? []).toString("base64") };
    });
    print({ entries });
  }
}

await Promise.all([followed && follow(), ns && Promise.all([single(), ordered()]).then(() => print({ ended: true }))]);
client.close();
process.stdin.destroy();
