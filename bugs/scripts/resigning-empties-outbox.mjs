// A program has 200 writes in its outbox, signed while its clock was 2 minutes slow. The link returns, they are certified expired, and
// the client signs them again. It is killed as the outbox first shrinks. Is each write reported, or recovered after the restart?
// --control leaves the clock alone, and kills at the same sign. Only the child's clock is faked, by FAKETIME_LIB.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { SDK, finish, network, phoneLink, sdk, sleep } from "../kits/userlib.mjs";
const [control, COUNT, seed] = [process.argv.includes("--control"), 200, "07".repeat(32)];
if (!fs.existsSync(process.env.FAKETIME_LIB ?? "")) throw new Error("set FAKETIME_LIB");

const net = await network();
const link = await phoneLink(net.urls[0]);
const [folder, clock, told] = ["outbox", "clock", "told"].map((name) => `${net.home}/${name}`);
fs.writeFileSync(clock, "+0"), fs.writeFileSync(told, "");
const program = `import fs from "node:fs"; import { once } from "node:events";
  const { connect, Key } = await import("${SDK}/index.js"), { folderStore } = await import("${SDK}/node.js");
  const client = await connect({ urls: "${link.url}", network: "${net.id}", key: await Key.fromSeed("${seed}"), discover: false, store: folderStore("${folder}") });
  await client.create("lot");
  console.log("ready"), await once(process.stdin, "data");
  for (let n = 0; n < ${COUNT}; n++) client.write("lot", "bid " + n).then(({ outcome }) => fs.appendFileSync("${told}", "bid " + n + "\\n"));`;
const env = { ...process.env, LD_PRELOAD: process.env.FAKETIME_LIB, FAKETIME_TIMESTAMP_FILE: clock, FAKETIME_NO_CACHE: "1", FAKETIME_DONT_FAKE_MONOTONIC: "1" };
const child = spawn(process.execPath, ["--input-type=module", "-e", program], { env, stdio: ["pipe", "pipe", "inherit"] });
process.on("exit", () => child.kill("SIGKILL"));
const stored = () => fs.readdirSync(folder).filter((name) => name.startsWith("outbox-") && !/\.\d+$|tmp/.test(name));
async function until(holds, what) {
  for (const end = performance.now() + 25_000; !holds(); await sleep(1)) if (performance.now() > end) throw new Error(`never: ${what}`);
}
await once(child.stdout, "data");
await sleep(500);
link.cut();
if (!control) fs.writeFileSync(`${clock}.new`, "-120"), fs.renameSync(`${clock}.new`, clock);
child.stdin.write("go\n");
await until(() => stored().length === COUNT, "all are stored");
await sleep(500);
const before = new Set(stored());
link.down = false;
await until(() => stored().filter((name) => before.has(name)).length < COUNT, "the outbox changes");
child.kill("SIGKILL");
await once(child, "exit");

const client = await sdk.connect({ urls: net.urls, network: net.id, key: await sdk.Key.fromSeed(seed), store: sdk.folderStore(folder) });
const text = (bytes) => new TextDecoder().decode(bytes);
const [reported, recovered, logged] = [fs.readFileSync(told, "utf8").split("\n").filter(Boolean), client.recovered.map(({ data }) => text(data)), []];
const outcomes = new Set((await Promise.all(client.recovered.map(({ written }) => written))).map(({ outcome, reason }) => reason ?? outcome));
for await (const entry of await client.read("lot")) if (entry.kind === "data") logged.push(text(entry.data));
const lost = COUNT - new Set([...reported, ...recovered, ...logged]).size;
finish(lost > 0, `of ${COUNT} stored writes, ${reported.length} were reported, ${recovered.length} recovered (${[...outcomes]}) and ${logged.length} in the log; ${lost} are in none of these`);
