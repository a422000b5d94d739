/** Keelway's client for browsers and Node. Keys and stores that last are in `keelway/browser` and `keelway/node`. */

export type { Notice } from "./app-pieces.js";
export type { AppBatch, AppReader } from "./app-reader.js";
export {
  type AccessOptions,
  type AppOptions,
  type Client,
  connect,
  type GroupOptions,
  type Options,
  type ReadOptions,
  type WorkerOptions,
  type WriteOptions,
} from "./client.js";
export type { App } from "./app.js";
export type { ClosingState } from "./closing.js";
export { Closing } from "./format/closing.js";
export type { Entry } from "./format/page.js";
export { parseKey, printKey } from "./format/printed.js";
export type { Settings } from "./format/settings.js";
export type { Change, Decree, Grants, NodeInfo, Owners, Rate, Role, Write } from "./format/types.js";
export type { Signer } from "./format/write.js";
export { type Claim, shareOf } from "./group/ledger.js";
export type { Lag } from "./group/places.js";
export type { Worker, WorkerBatch } from "./group/worker.js";
export { invite, Key, type Terms, token } from "./key.js";
export type { Status } from "./link.js";
export { type Outcome, ReadError, type Recovery, saved, WriteError, type Written } from "./outcome.js";
export type { ChangeAt, GrantsAt, Head, Point } from "./points.js";
export type { Reader } from "./reader.js";
export type { Recovered } from "./recovery.js";
export type { Store } from "./store.js";
export type { Writer } from "./writer.js";
