// The TypeScript client behind lines of JSON, for doors.py. Each call's answers end with `done`.
import { createInterface } from "node:readline";

const { connect, Key, ReadError } = await import(`${process.env.KEELWAY_TS}/dist/src/index.js`);
const [network, ...urls] = process.argv.slice(2);
const client = await connect({ urls, network, timeoutMs: 3000 });

const item = ({ ns, seq, time, kind, signer, text }) => ({ ns, seq, time, kind, signer, data: text });
const failure = (error) => ({
  code: error instanceof ReadError ? error.code : (error.written?.reason ?? error.reason ?? error.name),
  ns: error.ns,
  floor: error.floor,
  cursor: error.recovery?.cursor,
  message: error.message,
});

async function send({ ns, kind, value, name, era }, key, say) {
  const options = { key, id: name, era: era ?? undefined };
  const { outcome, seq, reason, era: savedIn } = await {
    data: () => client.write(ns, value, options),
    revoke: () => client.revoke(ns, value, options),
    trim: () => client.change(ns, { kind, floor: value }, options),
    close: () => client.change(ns, { kind }, options),
  }[kind]();
  say({ outcome, seq, reason, era: savedIn });
}

async function during(seconds, reader, batches, each) {
  const timer = setTimeout(() => reader.close(), seconds * 1000);
  try {
    for await (const batch of batches) each(batch);
  } finally {
    clearTimeout(timer);
  }
}

async function read({ ns, cursors, seconds }, key, say) {
  const start = cursors[ns] ? { resume: cursors[ns] } : { from: "earliest" };
  const reader = await client.read(ns, { key, follow: true, ...start });
  await during(seconds, reader, reader.batches(), (all) => say({ entries: all.map(item), cursors: [reader.cursor()] }));
}

async function consume({ app, group, cursors, seconds }, key, say) {
  const options = { key, follow: true, onError: (error) => say(failure(error)) };
  const places = () => Object.values(cursors);
  const reader = group
    ? await client.join(group, { ...options, app, leaseMs: 2000, places: cursors ? places : undefined })
    : await client.readApp(app, { ...options, resume: places().join("\n") });
  await during(seconds, reader, reader, (batch) => {
    Object.assign(cursors ?? {}, Object.fromEntries(batch.cursors));
    say({ entries: batch.entries.map(item), cursors: [...batch.cursors.values()] });
  });
}

for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line);
  const say = (answer) => console.log(JSON.stringify({ tag: call.tag, ...answer }));
  Key.fromSeed(Buffer.from(call.seed, "hex"))
    .then((key) => ({ send, read, consume })[call.op](call, key, say))
    .catch((error) => say(failure(error)))
    .finally(() => say({ done: true }));
}
process.exit();
