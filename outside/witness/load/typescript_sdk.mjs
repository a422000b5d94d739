// Drives the TypeScript client for typescript_sdk.py, and prints what it returns as JSON lines.
// Arguments: "write" or "follow", a namespace, a key file, the network ID, and URLs. Writing ends with stdin.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "keelway";
import { keyFile } from "keelway/node";

const [job, ns, keyPath, network, ...urls] = process.argv.slice(2);
const client = await connect({ urls, network, key: await keyFile(keyPath) });
const timeoutMs = 3000;
const now = () => Number(process.hrtime.bigint()) / 1e9; // The same clock as the record's.
const print = (line) => console.log(JSON.stringify({ ...line, done: now() }));
let running = true;
process.stdin.on("end", () => (running = false)).resume();

function report(payload, sent, written, pipeline = "") {
  const { outcome, seq = null, reason = null, id = null } = written;
  print({ payload, sent, pipeline, outcome, seq, reason, id });
}

async function single() {
  while (running) {
    const payload = randomUUID();
    let write;
    for (let verdicts = 0; verdicts < 2; ) {
      const sent = now();
      const written = await (write ? client.submit(write, { timeoutMs }) : client.write(ns, payload, { timeoutMs }));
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
    while (writes.length < 200) {
      const payload = randomUUID();
      writes.push([payload, now(), writer.write(payload)]);
      await sleep(5);
    }
    for (const [payload, sent, written] of writes) report(payload, sent, await written, pipeline);
  }
}

async function follow() {
  for await (const batch of (await client.read(ns, { follow: true })).batches()) {
    const entries = batch.map(({ seq, time, kind, signer, data }) => {
      return { seq, time, kind, signer, data_b64: Buffer.from(data ?? []).toString("base64") };
    });
    print({ entries });
  }
}

await (job === "follow" ? follow() : Promise.all([single(), ordered()]));
client.close();
process.stdin.destroy();
