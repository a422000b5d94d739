/** Times one ordered writer and one reader on the current profile's network: `speed.js [WRITES] [PAYLOAD_BYTES] [batches]`. */

import { connect, saved } from "keelway";
import { profile } from "keelway/node";

const [count = 100_000, payloadBytes = 100] = process.argv.slice(2).map(Number);
const client = await connect(await profile());
const ns = await client.create(`speed-${Date.now()}`);
if (process.argv[4] === "batches") saved(await client.set(ns, { batches: true }));

async function time(what: string, work: () => Promise<void>): Promise<void> {
  const [start, cpu] = [performance.now(), process.cpuUsage()];
  await work();
  const { user, system } = process.cpuUsage(cpu);
  const perSecond = Math.round((1000 * count) / (performance.now() - start));
  console.log(`${perSecond} ${what}/s, ${((user + system) / count).toFixed(1)} µs of CPU each`);
}

await time("writes", async () => {
  const [writer, payload] = [client.writer(ns), new Uint8Array(payloadBytes)];
  for (let made = 0; made < count; made++) {
    await writer.ready();
    void writer.write(payload);
  }
  saved((await writer.flush())!);
});
for (let round = 0; round < 3; round++) {
  await time("entries", async () => {
    let bytes = 0;
    for await (const entry of await client.read(ns)) bytes += entry.data.length;
    if (bytes !== count * payloadBytes) throw new Error(`read ${bytes} bytes`);
  });
}
client.close();
