// A TypeScript client follows a lot through a gateway that swallows its write, and knows an honest node too.
import { once } from "node:events";
import { createRequire } from "node:module";
import { finish, network, sdk, SDK } from "./userlib.mjs";
const { WebSocket, WebSocketServer } = createRequire(`${SDK}/index.js`)("ws");
const { encode, Input } = await import(`${SDK}/format/codec.js`);
const { Request } = await import(`${SDK}/format/types.js`);

/** The lot gets five entries of this size a second. From the write on, the gateway also swallows pings, except with --control. */
export async function writeBesideEntries(bytes) {
  const net = await network();
  const options = { network: net.id, key: await sdk.Key.generate(), discover: false };
  const other = await sdk.connect({ ...options, urls: net.urls });
  await other.create("lot");
  let isDeaf = false;
  const gateway = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  gateway.on("connection", (near) => {
    const far = new WebSocket(`${net.urls[0]}/v1/socket`).on("message", (data) => near.send(data));
    near.on("message", (data) => {
      for (const input = new Input(data); !input.isEmpty; ) {
        const request = Request.read(input);
        if (request.kind === "write") isDeaf = !process.argv.includes("--control");
        else if (request.kind !== "ping" || !isDeaf) far.send(encode(Request, request));
      }
    });
  });
  await once(gateway, "listening");
  const client = await sdk.connect({ ...options, urls: [`ws://127.0.0.1:${gateway.address().port}`, net.urls[1]] });
  setInterval(() => other.write("lot", new Uint8Array(bytes)), 200);
  let entries = 0;
  const reader = await client.read("lot", { follow: true });
  await new Promise(async (flowing) => {
    for await (const _ of reader) if (++entries === 5) flowing();
  });
  const began = performance.now();
  const { outcome } = await client.write("lot", "bid");
  finish(outcome !== "saved", `the write was ${outcome} after ${Math.round(performance.now() - began)} ms, beside ${entries} entries`);
}
