/** A real network for one test file, and a node in the middle that the test controls. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, type TestContext } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { connect, type Entry, type Options, type Reader, type Status } from "keelway";
import { profile } from "keelway/node";
import WebSocket, { WebSocketServer } from "ws";
import { type Codec, encode, Input } from "../src/format/codec.js";
import { Reply, Request } from "../src/format/types.js";

export const home = mkdtempSync(join(tmpdir(), "keelway-ts-"));

export const cli = (...args: string[]): string =>
  execFileSync(process.env.KEELWAY_BIN ?? "keelway", args, {
    env: { ...process.env, KEELWAY_HOME: home },
    encoding: "utf8",
    stdio: "pipe",
  });

cli("dev", "--detach", "--nodes", "3", "--tickets");
cli("ticket", "use", cli("ticket", "issue", "dev", "--key", "dev-operator").trim());
after(() => {
  cli("dev", "stop");
  for (const log of readdirSync(home, { recursive: true, encoding: "utf8" }).filter((name) =>
    name.endsWith(".log"),
  )) {
    const crash = /.*(panicked|ERROR)[^]*/.exec(readFileSync(join(home, log), "utf8"));
    if (crash) console.error(`${log}: ${crash[0].slice(0, 2000)}`);
  }
  rmSync(home, { recursive: true });
});

export const dev = await profile("dev", home);
export const owner = dev.key!;

// Whoever listens on the first port of a block keeps other networks off it, also while all its nodes are down.
const [BLOCK_PORTS, port] = [64, Number(new URL(dev.urls[0]!).port)];
const claim = createServer().listen(port - (port % BLOCK_PORTS), "127.0.0.1");
await once(claim.unref(), "listening");

export async function client(t: TestContext, options: Partial<Options> = {}) {
  const client = await connect({ ...dev, ...options });
  t.after(() => client.close());
  return client;
}

/** The payloads of a reader's data entries, up to `count`. */
export async function texts(reader: Reader | Promise<Reader>, count = Infinity): Promise<string[]> {
  const all: Entry[] = [];
  for await (const entry of await reader) if (entry.kind === "data" && all.push(entry) === count) break;
  return all.map((entry) => entry.text);
}

export const numbers = (count: number): string[] => Array.from({ length: count }, (_, at) => String(at));

export interface Meddler {
  /** What to pass on in place of each message. `answer` speaks to the client in the node's name, and `pass` passes one on later. */
  request?(request: Request, answer: (reply: Reply) => void, pass?: (request: Request) => void): Request[];
  reply?(reply: Reply): Reply[];
}

/** Starts a gateway in front of the first node, and returns its URL. */
export async function gateway(t: TestContext, meddler: Meddler): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const relay = <T>(from: WebSocket, to: WebSocket, codec: Codec<T>, meddle: (message: T) => T[]) => {
    from.on("error", () => to.terminate()).on("close", () => to.terminate());
    from.on("message", (data: Buffer) => {
      for (const input = new Input(data); !input.isEmpty;) {
        for (const message of meddle(codec.read(input))) to.send(encode(codec, message));
      }
    });
  };
  server.on("connection", (near) => {
    const far = new WebSocket(`${dev.urls[0]}/v1/socket`);
    const answer = (reply: Reply) => near.send(encode(Reply, reply));
    const pass = (request: Request) => far.send(encode(Request, request));
    relay(near, far, Request, (request) => meddler.request?.(request, answer, pass) ?? [request]);
    relay(far, near, Reply, (reply) => meddler.reply?.(reply) ?? [reply]);
  });
  t.after(() => server.close());
  await once(server, "listening");
  return `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A client that starts on a meddling gateway, with an honest node to fall back on. */
export async function behind(t: TestContext, meddler: Meddler, options: Partial<Options> = {}) {
  const ns = await (await client(t)).create(t.name);
  const left: string[] = [];
  const onStatus = (status: Status) => void (status.connected || left.push(status.why));
  const bus = await client(t, { urls: [await gateway(t, meddler), dev.urls[1]!], onStatus, ...options });
  return { bus, ns, left };
}

/** So many different public keys. */
export function crowd(count: number): string[] {
  const { BASE } = ed25519.Point;
  let point = BASE.multiply(0x5eedn << 128n);
  return Array.from({ length: count }, () => (point = point.add(BASE)).toHex());
}
