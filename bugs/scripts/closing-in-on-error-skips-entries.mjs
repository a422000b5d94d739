// A read gives consecutive entries or an error, and ending it loses none (docs/clients.md, "Reads").
// A TypeScript reader of an app stops at its first error: `onError` calls `reader.close()`, and the program keeps
// `reader.cursor()`. One lot has a backlog, and is trimmed while the reader is at work. Another gets a bid during each batch.
// The cursor is past a bid that the loop never got, so the next run skips it too.
// Cause: `AppReader.takePieces` (app-reader.ts) moves the places and calls `onError` as it builds a batch, and `take`
// then drops that batch since the reader is closed. With --control `onError` throws, which ends the loop as well.
import { finish, network, sdk, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");
const BACKLOG = 3000;

const { house: client } = await network();
await client.create("house");
const [lot, other] = [await client.app("house").create("lot"), await client.app("house").create("other")];
const writer = client.writer(other);
for (let n = 0; n < BACKLOG; n++) await writer.ready(), void writer.write("b".repeat(10_000));
sdk.saved(await writer.flush());

const [bids, errors] = [new Set(), []];
const book = ({ entries }) => entries.forEach(({ ns, kind, seq }) => ns === lot && kind === "data" && bids.add(seq));
function onError(error) {
  errors.push(error.code);
  if (control) throw error;
  reader.close();
}
const reader = await client.readApp("house", { follow: true, onError });
let [isTrimmed, placed] = [false, 0];
try {
  for await (const batch of reader) {
    book(batch);
    if (!isTrimmed && batch.entries.some(({ ns }) => ns === other)) isTrimmed = sdk.saved(await client.change(other, { kind: "trim", floor: BACKLOG }));
    sdk.saved(await client.write(lot, `bid ${++placed}`));
    await sleep(500);
  }
} catch (error) {
  if (error.code !== "trimmed") throw error;
}
for await (const batch of await client.readApp("house", { resume: reader.cursor(), onError() {} })) book(batch);
finish(bids.size < placed, `after another lot was ${errors}, the reader and a second run from its cursor got ${bids.size} of ${placed} bids`);
