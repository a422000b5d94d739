// "A stored copy that is damaged is `unknown`, and has no `data`" (sdk/typescript/README.md), and `refused` is proved.
// A bid is saved, but its answer is lost, so it stays in the outbox. One bit of its file changes, and the program restarts.
// `client.recovered` says `refused: bad_signature`, with a bid that nobody made. A program that bids again is in the log twice.
// Cause: `recover` (recovery.ts) takes any copy that decodes for a sound one, and `Writes.declined` then refuses the
// damaged bytes under the ID of the saved ones. With --control the file stays whole.
import fs from "node:fs";
const { finish, network, phoneLink, sdk } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);
const control = process.argv.includes("--control");

const net = await network();
const [link, folder] = [await phoneLink(net.urls[0]), `${net.home}/outbox`];
const options = { urls: [link.url], network: net.id, key: await sdk.Key.generate(), discover: false };
let client = await sdk.connect(options);
await client.create("lot");
client.close();

client = await sdk.connect({ ...options, store: sdk.folderStore(folder) });
link.mute = true;
const first = await client.write("lot", "bid 100", { timeoutMs: 3000 });
client.close();
link.mute = false;
const [file] = fs.readdirSync(folder).map((name) => `${folder}/${name}`);
const bytes = fs.readFileSync(file);
if (!control) bytes[bytes.indexOf("bid 100") + 4] ^= 8;
fs.writeFileSync(file, bytes);

client = await sdk.connect({ ...options, store: sdk.folderStore(folder) });
const [{ data, written }] = client.recovered;
const { outcome, reason, seq, id } = await written;
const log = [];
for await (const entry of await client.read("lot")) if (entry.id === first.id) log.push(entry);
if (first.outcome !== "unknown" || log.length !== 1) throw new Error("the bid was not saved unanswered");
finish(
  outcome === "refused",
  `"${log[0].text}" is entry ${log[0].seq}, and the restart reports "${data ? Buffer.from(data) : ""}" as ${outcome} ${reason ?? seq}` +
    (id === first.id ? ", under the same ID" : ""),
);
