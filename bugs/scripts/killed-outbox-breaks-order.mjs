// A TypeScript ordered writer with an outbox is killed while it stores a large order 1, a repeat of the saved order 0, and more orders.
// The next run recovers the outbox. Order 2 lands, and order 1 never does. --control has no repeat.
// The kill comes once the first few files are on disk. A kill at a random moment of a steady stream shows it about once in fifty.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { finish, network, sdk, SDK } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");
const ROUNDS = 20;

const PROGRAM = `
  const sdk = { ...(await import("${SDK}/index.js")), ...(await import("${SDK}/node.js")) };
  const { urls, network, seed, ns, folder, control } = JSON.parse(process.argv[1]);
  const client = await sdk.connect({ urls, network, key: await sdk.Key.fromSeed(seed), store: sdk.folderStore(folder) });
  const writer = client.writer(ns);
  const place = (order, bytes = 0) => writer.write(("order " + order).padEnd(bytes), { id: "order " + order });
  await place(0);
  await new Promise((resolve) => setTimeout(resolve, 200));
  console.log("running");
  void place(1, 1_000_000);
  if (!control) void place(0);
  void place(2);
  for (let order = 3; order < 30; order++) void place(order);`;

const net = await network();
const seed = "07".repeat(32);
const options = { urls: net.urls, network: net.id, key: await sdk.Key.fromSeed(seed) };
const owner = await sdk.connect(options);
const logs = [];
for (let round = 0; round < ROUNDS; round++) {
  const [ns, folder] = [await owner.create(`lot ${round}`), `${net.home}/store${round}`];
  const given = JSON.stringify({ urls: net.urls, network: net.id, seed, ns, folder, control });
  const child = spawn(process.execPath, ["--input-type=module", "-e", PROGRAM, given], { stdio: ["ignore", "pipe", "inherit"] });
  await once(child.stdout, "data");
  const stored = () => fs.readdirSync(folder).filter((file) => file.endsWith(".keelway")).length;
  for (const end = Date.now() + 2000; stored() < 4 && Date.now() < end; );
  child.kill("SIGKILL");
  await once(child, "exit");
  const next = await sdk.connect({ ...options, store: sdk.folderStore(folder), timeoutMs: 2000 });
  const outcomes = await Promise.all(next.recovered.map(async ({ written }) => (await written).outcome));
  next.close();
  const orders = [];
  for await (const entry of await owner.read(ns)) if (entry.kind === "data") orders.push(Number(entry.text.slice(6)));
  console.log(`round ${round}: recovered ${outcomes.length}; the log has orders ${orders}`);
  logs.push(orders);
}
const gaps = logs.filter((orders) => orders.some((order, index) => order !== index));
finish(gaps.length > 0, `${gaps.length} of ${ROUNDS} kills left a log that is no prefix of the writer's calls`);
