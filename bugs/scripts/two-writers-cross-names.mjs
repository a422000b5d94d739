// Two TypeScript clients of one key write the same names in different orders. The first one's gateway is busy for "a", so
// its "b" waits. The other saves "b", and the first one's "c" then lands without "a". --control has no other client.
import { once } from "node:events";
import { createRequire } from "node:module";
import { finish, network, sdk, SDK, sleep } from "../kits/userlib.mjs";
const { WebSocket, WebSocketServer } = createRequire(`${SDK}/index.js`)("ws");
const { encode, Input } = await import(`${SDK}/format/codec.js`);
const { Reply, Request } = await import(`${SDK}/format/types.js`);
const control = process.argv.includes("--control");

const net = await network();
const options = { network: net.id, key: await sdk.Key.generate(), discover: false };
const other = await sdk.connect({ ...options, urls: net.urls });
await other.create("lot");
const carries = (request, order) => request.kind === "write" && Buffer.from(request.write).includes(`order ${order}`);
const gateway = new WebSocketServer({ host: "127.0.0.1", port: 0 });
gateway.on("connection", (near) => {
  const far = new WebSocket(`${net.urls[0]}/v1/socket`).on("message", (data) => near.send(data));
  near.on("message", async (data) => {
    for (const input = new Input(data); !input.isEmpty; ) {
      const request = Request.read(input);
      // "a" is turned away only after a moment, as from a queue.
      if (carries(request, "a")) setTimeout(() => near.send(encode(Reply, { kind: "declined", tag: request.tag, why: { kind: "busy", retryMs: 100 } })), 500);
      else if (carries(request, "c") && !control) void other.writer("lot").write("order b", { id: "b" }).then(() => far.send(encode(Request, request)));
      // That "b" lacks its predecessor is heard no sooner.
      else if (carries(request, "b")) setTimeout(() => far.send(encode(Request, request)), 500);
      else far.send(encode(Request, request));
    }
  });
});
await once(gateway, "listening");
const client = await sdk.connect({ ...options, urls: [`ws://127.0.0.1:${gateway.address().port}`] });
const writer = client.writer("lot", { timeoutMs: 3000 });
const told = await Promise.all(["a", "b", "c"].map(async (id) => (await writer.write(`order ${id}`, { id })).outcome));
await sleep(500);
const log = [];
for await (const entry of await other.read("lot")) if (entry.kind === "data") log.push(entry.text);
finish(log.includes("order c"), `a writer was given a, b and c, and was told [${told}]; the log holds [${log}]`);
