/** What outlives a reload or a restart: the outbox and saved cursors. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { settledBy } from "./clock.js";
import { decode, type Hash } from "./format/codec.js";
import { Write } from "./format/types.js";
import { printId, signedAs, split } from "./format/write.js";
import type { Outcome } from "./outcome.js";
import { openStored } from "./stored.js";

/** Bytes under names. `keelway/browser` and `keelway/node` each have one. */
export interface Store {
  get(name: string): Promise<Uint8Array | undefined>;
  /** Replaces the value whole, and resolves once it is stored. */
  set(name: string, value: Uint8Array): Promise<void>;
  delete(name: string): Promise<void>;
  names(): Promise<string[]>;
  /**
   * Runs `work` while no other process or tab runs any under this name. A store that none share needs none.
   * If the lock can be lost, the `set` of this name must then fail, and `work` is run again.
   */
  lock?(name: string, work: () => Promise<void>): Promise<void>;
}

/** Returns a function that runs the work for each name in the order of the calls. */
export function turnsByName(): (name: string, work: () => Promise<void>) => Promise<void> {
  const turns = new Map<string, Promise<void>>();
  return (name, work) => {
    const turn: Promise<void> = (turns.get(name)?.then(work, work) ?? work()).finally(() => {
      if (turns.get(name) === turn) turns.delete(name);
    });
    turns.set(name, turn);
    return turn;
  };
}

/** For all stores together, since two may stand for one place. */
const inTurn = turnsByName();

/** Replaces a value by one that is made from it, with no other update in between. */
export function update(store: Store, name: string, change: (old?: Uint8Array) => Uint8Array): Promise<void> {
  const work = async () => store.set(name, change(await store.get(name)));
  return inTurn(name, async () => (store.lock ? store.lock(name, work) : work()));
}

/** A write's place in the outbox. */
export interface Kept {
  name: string;
  stored: Promise<void>;
}

/** What an earlier run left. `lane` tells its ordered writers apart. */
export interface Left {
  name: string;
  lane: string;
  write: Uint8Array;
  /** What that holds. It is empty if the copy is damaged. */
  entries: Write[];
  /** False if its writer was still at work in another tab or process, so that an earlier write may have been missed. */
  isSettled: boolean;
}

/** A store that has finished nothing for this long is taken to hang. */
const STORE_PATIENCE_MS = 5_000;
/** A timer that is later than this shows a pause of the program. */
const LATE_MS = 1000;
/** How many of those are allowed for. In a hidden tab they never end. */
const PAUSES = 3;

/** The identity of a write, or of a change of several entries, and the hash of this signing. */
function identify(bytes: Uint8Array): [string, Hash] {
  const last = split(bytes).at(-1)!;
  const { ns, id, signers } = decode(Write, last);
  return [`${ns} ${printId(id)} ${signers.kind === "key" ? signers.key : ""}`, signedAs(last).hash];
}

/** Signed writes whose fate nobody has been told. Sending them again is always safe. */
export class Outbox {
  private storedAt = -Infinity;
  private readonly prefix: string;
  /** The places of the writes that ended `unknown` in this run, by identity and signing. */
  private readonly unknown = new Map<string, [Hash, Kept][]>();
  /** The open calls that may sweep an app once their change is saved. Each resolves to whether its outcome is known. */
  private readonly sweeps = new Map<string, Set<Promise<boolean>>>();
  /** Sorts after earlier runs, and differs from another tab's. */
  private readonly run = `${Date.now()}-${bytesToHex(crypto.getRandomValues(new Uint8Array(8)))}`;

  constructor(
    private readonly store: Store,
    network: string,
  ) {
    this.prefix = `outbox-${network}-`;
  }

  /** `lane` is the same for all of one ordered writer's writes. */
  keep(order: number, lane: number, write: Uint8Array): Kept {
    const name = `${this.prefix}${this.run}-${String(order).padStart(16, "0")}_${lane}`;
    return { name, stored: this.set(name, write) };
  }

  /** Takes note of an outcome. Once a write is saved, the copies that its earlier tries left go too. */
  told(outcome: Outcome["outcome"], write: Uint8Array, kept: Kept): void {
    if (outcome !== "unknown" && (outcome !== "saved" || this.unknown.size === 0)) return;
    const [identity, hash] = identify(write);
    const tries = this.unknown.get(identity) ?? [];
    if (outcome === "unknown") return void this.unknown.set(identity, [...tries, [hash, kept]]);
    this.unknown.delete(identity);
    this.drop(tries.map(([, kept]) => kept));
  }

  /** Puts bytes that are tried again in the place that their last try left, if it did. */
  reclaim(write: Uint8Array): Kept | undefined {
    if (this.unknown.size === 0) return undefined;
    const [identity, hash] = identify(write);
    const tries = this.unknown.get(identity) ?? [];
    const at = tries.findIndex(([other]) => other === hash);
    if (at < 0) return undefined;
    const { name, stored } = tries.splice(at, 1)[0]![1];
    if (tries.length === 0) this.unknown.delete(identity);
    return { name, stored: stored.catch(() => this.set(name, write)) };
  }

  /** Puts a write that was signed again in its first copy's place, so that a crash finds one of the two. */
  replace({ name, stored }: Kept, write: Uint8Array): Kept {
    return { name, stored: stored.then(() => this.set(name, write)) };
  }

  private async set(name: string, write: Uint8Array): Promise<void> {
    await this.store.set(name, write);
    this.storedAt = performance.now();
  }

  /** Waits for `storing` until `at`, and after that for as long as the store keeps taking writes. */
  async awaitStoring(storing: Promise<unknown>, at: number): Promise<void> {
    const done = storing.then(() => true);
    // A store that has been idle, or whose program has been paused, has had no chance to finish anything.
    let [wokeAt, pauses] = [performance.now(), 0];
    while (!(await settledBy(done, at))) {
      if (performance.now() - at > LATE_MS && pauses++ < PAUSES) wokeAt = performance.now();
      at = Math.max(this.storedAt, wokeAt) + STORE_PATIENCE_MS;
      if (at <= performance.now()) return;
    }
  }

  /**
   * Deletes the last first, so that a crash leaves no write without those before it.
   * Never fails: a write that stays is sent once more, and gets the same answer.
   */
  drop(writes: Kept[]): void {
    const remove = async () => {
      for (const { name, stored } of [...writes].reverse()) {
        await stored.catch(() => undefined);
        await this.store.delete(name);
      }
    };
    remove().catch(() => undefined);
  }

  /** Has the saved changes of `ns` stay until this call has an outcome, so that a restart finishes its sweep. */
  holdFor(ns: string, call: Promise<Pick<Outcome, "outcome">>): void {
    const open = this.sweeps.get(ns) ?? new Set();
    const isKnown = call.then(
      ({ outcome }) => outcome !== "unknown",
      () => true,
    );
    this.sweeps.set(ns, open.add(isKnown));
    void isKnown.then(() => open.delete(isKnown) && open.size === 0 && this.sweeps.delete(ns));
  }

  /** As `drop`, for a change that is saved in `ns`. */
  dropChange(ns: string, kept: Kept): void {
    const open = this.sweeps.get(ns);
    if (!open) return this.drop([kept]);
    void Promise.all(open).then((areKnown) => areKnown.every(Boolean) && this.drop([kept]));
  }

  /** The writes that earlier runs left, oldest first. */
  async load(): Promise<Left[]> {
    const list = async () => (await this.store.names()).filter((name) => name.startsWith(this.prefix));
    const laneOf = (name: string) => name.replace(/-\d{16}_/, "_");
    const read = new Map<string, Uint8Array>();
    for (const name of (await list()).sort()) {
      const write = await this.store.get(name);
      if (write) read.set(name, write);
    }
    const now = new Set(read.size > 0 ? await list() : []);
    const growing = new Set([...now].filter((name) => !read.has(name)).map(laneOf));
    const open = async ([name, write]: [string, Uint8Array]) => {
      const [lane, entries] = [laneOf(name), await openStored(write)];
      return { name, lane, write, entries, isSettled: now.has(name) && !growing.has(lane) };
    };
    return Promise.all(Array.from(read, open));
  }
}
