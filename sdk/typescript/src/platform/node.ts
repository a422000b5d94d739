/** What Node does its own way. `web.ts` has the same exports. */

import { hash } from "node:crypto";
import dns from "node:dns";
import type { ClientRequest } from "node:http";
import type { LookupFunction } from "node:net";
import { TLSSocket } from "node:tls";
import NodeSocket from "ws";

/** The digest as 32 one-byte characters, which Node returns three times as fast as a buffer. */
export const sha256 = (bytes: Uint8Array): string => hash("sha256", bytes, "binary");

/** Each dial of a name starts at another address, since one that accepts connections may still not serve. */
const lookUpInTurn =
  (turn: number): LookupFunction =>
  (host, options, done) =>
    dns.lookup(host, { ...options, all: true }, (error, found) => {
      if (error) return done(error, []);
      const first = turn % found.length;
      const all = [...found.slice(first), ...found.slice(0, first)];
      if (options.all) done(null, all);
      else done(null, all[0]!.address, all[0]!.family);
    });

/** Over TLS, the node must show a trusted certificate for its host, or the key that follows `#` in the URL. */
export function dial(url: string, messageBytes: number, turn: number): WebSocket {
  const [address, key] = url.split("#") as [string, string?];
  // The request is held back until `whyNot` has judged the handshake, in place of Node's own check.
  const finishRequest = (request: ClientRequest): void =>
    void request.once("socket", (socket) => {
      if (!(socket instanceof TLSSocket)) return void request.end();
      socket.once("secureConnect", () => {
        const why = whyNot(socket, key);
        if (why) request.destroy(new Error(why));
        else request.end();
      });
    });
  const options = { maxPayload: messageBytes, perMessageDeflate: false, rejectUnauthorized: false };
  return new NodeSocket(address, {
    ...options,
    finishRequest,
    lookup: lookUpInTurn(turn),
  }) as unknown as WebSocket;
}

function whyNot(socket: TLSSocket, key: string | undefined): string | undefined {
  if (socket.authorized) return undefined;
  const shown = socket.getPeerX509Certificate()?.publicKey;
  if (shown?.asymmetricKeyType !== "ed25519")
    return `its certificate is refused: ${String(socket.authorizationError)}`;
  if (!key) return "it has no certificate: use the URL with #KEY, which is in the node's card.toml";
  const hex = shown.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  return hex === key ? undefined : `it has another key than the URL's, ${hex}`;
}

/** Closes without waiting for the other end, which may be frozen. */
export const hangUp = (socket: WebSocket): void => (socket as unknown as NodeSocket).terminate();

/** Runs `task` once the work that is already waiting has been done. */
export const soon = (task: () => void): void => void setImmediate(task);
