/** What Node does its own way. `web.ts` has the same exports. */

import { hash } from "node:crypto";
import NodeSocket from "ws";

/** The digest as 32 one-byte characters, which Node returns three times as fast as a buffer. */
export const sha256 = (bytes: Uint8Array): string => hash("sha256", bytes, "binary");

export const dial = (url: string, messageBytes: number): WebSocket =>
  new NodeSocket(url, { maxPayload: messageBytes, perMessageDeflate: false }) as unknown as WebSocket;

/** Closes without waiting for the other end, which may be frozen. */
export const hangUp = (socket: WebSocket): void => (socket as unknown as NodeSocket).terminate();

/** Runs `task` once the work that is already waiting has been done. */
export const soon = (task: () => void): void => void setImmediate(task);
