// A TypeScript ordered writer with an outbox makes 1,000 named writes while it is offline. Each ends `unknown`, and the program exits.
// The outbox should hold them all, and the next run should save them. --control makes the same writes without names.
// The temporary folder must be on a disk whose flushes take a few milliseconds.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { finish, network, phoneLink, sdk, SDK, sleep } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");
const COUNT = 1000;

const PROGRAM = `
  const sdk = { ...(await import("${SDK}/index.js")), ...(await import("${SDK}/node.js")) };
  const { url, network, seed, ns, folder, control } = JSON.parse(process.argv[1]);
  const key = await sdk.Key.fromSeed(seed);
  const client = await sdk.connect({ urls: [url], network, key, discover: false, store: sdk.folderStore(folder) });
  console.log("connected");
  await new Promise((resolve) => process.stdin.once("data", resolve));
  const writer = client.writer(ns, { timeoutMs: 5000, lifetimeMs: 120000 });
  const writes = [];
  for (let order = 0; order < ${COUNT}; order++) {
    await writer.ready();
    writes.push(writer.write("order " + order, control ? {} : { id: "order " + order }));
  }
  const unknown = (await Promise.all(writes)).filter(({ outcome }) => outcome === "unknown").length;
  client.close();
  process.exit(unknown === ${COUNT} ? 0 : 2);`;

const net = await network();
const seed = "07".repeat(32);
const options = { urls: net.urls, network: net.id, key: await sdk.Key.fromSeed(seed) };
const owner = await sdk.connect(options);
const [ns, folder, link] = [await owner.create("lot"), `${net.home}/store`, await phoneLink(net.urls[0])];
const given = JSON.stringify({ url: link.url, network: net.id, seed, ns, folder, control });
const child = spawn(process.execPath, ["--input-type=module", "-e", PROGRAM, given], { stdio: ["pipe", "pipe", "inherit"] });
await once(child.stdout, "data");
link.cut();
await sleep(300);
child.stdin.write("go\n");
if ((await once(child, "exit"))[0] !== 0) throw new Error("not every write ended `unknown`");
const next = await sdk.connect({ ...options, store: sdk.folderStore(folder) });
await Promise.all(next.recovered.map(({ written }) => written));
const landed = (await owner.head(ns)).lastSeq - 1;
finish(
  next.recovered.length < COUNT,
  `${COUNT} writes ended \`unknown\`, the next run recovered ${next.recovered.length}, and the log has ${landed}`,
);
