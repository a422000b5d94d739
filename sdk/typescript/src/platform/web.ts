/** What browsers do their own way. `node.ts` has the same exports. */

import { sha256 as digest } from "@noble/hashes/sha2.js";

export const sha256 = (bytes: Uint8Array): string => String.fromCharCode(...digest(bytes));

/** A page cannot check the key that may end a URL, so the node needs a certificate. */
export const dial: (url: string, messageBytes: number, turn: number) => WebSocket = (url) =>
  new WebSocket(url.split("#")[0]!);

export const hangUp = (socket: WebSocket): void => socket.close();

/** A timer would wait for a second or more in a hidden tab. */
export const soon = (task: () => void): void => queueMicrotask(task);
