/**
 * The one connection in use, and the search for another.
 *
 * A node is left at once when it closes the connection or is caught in a lie. One that is silent or keeps
 * a request waiting is only suspected: other nodes are dialled, and it is left when one of them answers
 * before it does. So a slow link or a paused program costs a spare dial, and nothing that was under way.
 */

import { Connection, describe, type Listener, type Reading } from "./connection.js";
import type { Directory } from "./format/directory.js";
import { ProofError } from "./format/tree.js";
import type { Reply, Request } from "./format/types.js";
import { Pace } from "./pace.js";
import { Urls } from "./urls.js";
import { Owed, Watch } from "./watch.js";

const TICK_MS = 50;
/** A longer gap between ticks means that the program was blocked, throttled or asleep. */
const PAUSE_MS = 500;
/** A dial that is slow goes on beside later ones for this long. */
const DIAL_WITHIN_MS = 20_000;
/** How long past its limit a silent node is kept when no other answers. */
const LAST_CHANCE_MS = 10_000;
/** Each node in a row that is left for stalling doubles the time that the next gets, so many times at most. */
const DOUBLINGS = 4;

const SILENT = "the node did not answer in time";
const STALLING = "the node kept a request waiting too long";

export type Status = { connected: true; url: string } | { connected: false; url: string; why: string };

export interface Party {
  status(status: Status): void;
  reading(reading: Reading): void;
  reply(reply: Reply, bytes: number, from: Connection): void;
  /** Gives up a connection that is open and not in use, if there is one, after it has called `leave`. */
  takeHome(leave: () => void): Connection | undefined;
  /** Called often, to apply time limits and to list what the node owes. */
  tick(owed: Owed): void;
  /** The program has not run since this time, by `performance.now()`. */
  paused(from: number): void;
}

export class Link {
  /** Present once the link has been up. */
  directory!: Directory;
  /** Changes whenever a connection is lost. */
  epoch = 0;
  /** On the connection in use. */
  writesSent = 0;
  readonly urls: Urls;
  readonly pace = new Pace();

  /** Those whose large writes wait for room in the socket, in order. */
  private readonly waiting = new Set<{ flush(): void }>();
  private current: { connection: Connection; watch: Watch } | undefined;
  /** What the node in use is suspected of. */
  private suspicion: string | undefined;
  private readonly dialling = new Set<Connection>();
  private nextDialAt = 0;
  private stalls = 0;
  private lastTag = 0;
  private readonly ticker: ReturnType<typeof setInterval>;
  private ticked = { at: performance.now(), wall: Date.now(), wasLate: false };
  /** The program's last pause, and those that ended within `DIAL_WITHIN_MS` before its end. */
  private pauses: { from: number; to: number }[] = [];
  private isClosed = false;

  private readonly listener: Listener = {
    greeted: (connection, reading, directory) => this.greeted(connection, reading, directory),
    reply: (reply, bytes, connection) => this.receive(reply, bytes, connection),
    lost: (connection, why, wasLie) => {
      if (connection !== this.current?.connection) this.dialFailed(connection, why);
      else if (wasLie) this.blame(why);
      else this.leave(why, true);
    },
  };

  constructor(
    urls: string[],
    readonly network: string,
    private readonly party: Party,
  ) {
    this.urls = new Urls(urls);
    this.ticker = setInterval(() => this.tick(), TICK_MS);
    this.dial();
  }

  get isUp(): boolean {
    return this.current !== undefined;
  }

  get isFull(): boolean {
    return this.current?.connection.isFull ?? false;
  }

  get url(): string | undefined {
    return this.current?.connection.target.url;
  }

  uses(connection: Connection): boolean {
    return connection === this.current?.connection;
  }

  /** Goes on with a connection that has been greeted, and returns the one that was in use, which stays open. */
  moveTo(connection: Connection): Connection {
    const old = this.current!.connection;
    this.use(connection);
    return old;
  }

  tag(): number {
    return ++this.lastTag;
  }

  /** Does nothing unless the link is up. A request `isBulk` if it is large or may have a large answer. */
  send(request: Request, isBulk = false): void {
    if (isBulk) this.current?.watch.ping(true);
    if (request.kind === "write") this.writesSent++;
    this.current?.connection.send(request);
  }

  /**
   * Whether `sender` must wait until it is flushed again. What a socket has taken cannot be held back once the node
   * turns it away, and nothing can pass it.
   */
  defers(sender: { flush(): void }): boolean {
    if (this.isFull) this.waiting.add(sender);
    return this.isFull;
  }

  /** Flushes those that have waited, as far as there is room. */
  resume(): void {
    for (const sender of this.waiting) {
      if (this.isFull) break;
      this.waiting.delete(sender);
      sender.flush();
    }
  }

  /** The node has sent something that was proved. `askedAt` is when its request was sent, if it has one. */
  progressed(askedAt = Infinity): void {
    if (!this.current) return;
    this.current.watch.progressed(askedAt);
    this.urls.served(this.current.connection.target);
    this.stalls = 0;
  }

  /**
   * Since when a request that was just turned away is held against the node. One that is only told to wait
   * its turn is not held against a node that has served others meanwhile.
   */
  declinedSince(earlier: number | undefined, waitsItsTurn: boolean): number {
    const since = earlier ?? performance.now();
    return waitsItsTurn ? Math.max(since, this.current?.watch.progressAt ?? since) : since;
  }

  /** Leaves the node of that epoch for something false that it sent. */
  blame(error: unknown, epoch = this.epoch): void {
    if (epoch !== this.epoch || !this.current) return;
    // An honest node does this if its answer was on its way, or it has yet to hear of the decree.
    if (error instanceof ProofError && error.code === "replaced")
      return this.leave("the node answered for a committee that a decree has replaced");
    // A lie counts as two failures, so that the liar rests before it is dialled again.
    this.current.connection.target.failures++;
    this.leave(`the node sent something false: ${describe(error)}`);
  }

  /** Drops the connection and dials another. If it `wasAccident`, a URL that the user gave comes first. */
  leave(why: string, wasAccident = false): void {
    if (wasAccident) this.urls.preferGiven();
    this.drop(why);
    this.seek();
  }

  close(): void {
    this.isClosed = true;
    clearInterval(this.ticker);
    this.stopDialling();
    this.current?.connection.close();
    this.current = undefined;
    this.epoch++;
  }

  private drop(why: string): void {
    if (!this.current) return;
    const { connection } = this.current;
    connection.close();
    if (performance.now() - connection.dialledAt > DIAL_WITHIN_MS) this.urls.served(connection.target);
    connection.target.failed();
    this.current = this.suspicion = undefined;
    this.epoch++;
    if (why === SILENT) for (const rate of [this.pace.up, this.pace.down]) rate.forget();
    if (why === STALLING) this.stalls = Math.min(DOUBLINGS, this.stalls + 1);
    this.party.status({ connected: false, url: connection.target.url, why });
  }

  private use(connection: Connection): void {
    this.stopDialling();
    const ping = () => (connection.send({ kind: "ping" }), connection.flush());
    connection.listener = this.listener;
    this.current = { connection, watch: new Watch(connection.reading!, this.pace, ping) };
    [this.suspicion, this.writesSent] = [undefined, 0];
  }

  /** Goes home from a hub, or else dials. */
  private seek(): void {
    const home = this.isClosed ? undefined : this.party.takeHome(() => this.drop(this.suspicion ?? SILENT));
    if (!home) return this.dial();
    this.use(home);
    this.party.status({ connected: true, url: home.target.url });
  }

  /** Starts one more dial, unless the last still has time to answer or every URL is resting. */
  private dial(): void {
    const now = performance.now();
    const target = this.isClosed || now < this.nextDialAt ? undefined : this.urls.next(now);
    if (!target) return;
    this.dialling.add(new Connection(target, this.network, this.directory, this.listener));
    const dials = [...this.dialling].filter((connection) => connection.target === target).length;
    this.nextDialAt = now + this.pace.limitMs;
    target.restsUntil = now + this.pace.limitMs * 2 ** dials;
  }

  private dialFailed(connection: Connection, why: string): void {
    connection.close();
    connection.target.failed();
    this.dialling.delete(connection);
    if (!this.current) this.party.status({ connected: false, url: connection.target.url, why });
    this.nextDialAt = 0;
    this.seek();
  }

  private stopDialling(): void {
    for (const connection of this.dialling) {
      connection.close();
      connection.target.restsUntil = 0;
    }
    this.dialling.clear();
    this.nextDialAt = 0;
  }

  private greeted(connection: Connection, reading: Reading, directory: Directory): void {
    // The suspect may have answered since the last tick.
    if (this.current && !this.judge(performance.now())) return;
    this.dialling.delete(connection);
    connection.target.restsUntil = 0;
    this.urls.reached(connection.target);
    if (this.suspicion) this.drop(this.suspicion);
    this.directory ??= directory;
    this.use(connection);
    this.party.status({ connected: true, url: connection.target.url });
    // A dial takes two round trips or more.
    this.take(reading, 2);
  }

  private receive(reply: Reply, bytes: number, from: Connection): void {
    const { watch } = this.current!;
    const quietSince = watch.heardAt;
    watch.hear(bytes);
    if (reply.kind === "live") watch.stamped(reply.page.head.item.time);
    if (reply.kind === "page" || reply.kind === "policy")
      this.pace.down.measure(bytes, watch.heardAt - quietSince);
    if (reply.kind !== "hello") return this.party.reply(reply, bytes, from);
    const reading = watch.hello(reply.time);
    if (reading) this.take(reading, 1);
  }

  private take(reading: Reading, roundTrips: number): void {
    this.pace.roundTrip(this.awakeMs(reading) / roundTrips);
    this.party.reading(reading);
  }

  /** How long the program ran while it waited for this reading. A pause says nothing about the link. */
  private awakeMs({ askedAt, heardAt }: Reading): number {
    const until = heardAt - this.ticked.at > PAUSE_MS ? this.ticked.at : heardAt;
    const paused = this.pauses.map(({ from, to }) => Math.max(0, to - Math.max(from, askedAt)));
    return paused.reduce((left, ms) => left - ms, Math.max(0, until - askedAt));
  }

  private tick(): void {
    const [now, wall, last] = [performance.now(), Date.now(), this.ticked];
    // The monotonic clock may stand still while the machine sleeps.
    const wasLate = Math.max(now - last.at, wall - last.wall) > PAUSE_MS;
    this.ticked = { at: now, wall, wasLate };
    if (wasLate) {
      const recent = this.pauses.filter(({ to }) => now - to < DIAL_WITHIN_MS);
      this.pauses = [...recent, { from: last.at, to: now }];
      this.party.paused(last.at);
    }
    // What came during one pause gets a tick in which to be read. In a hidden tab every tick is late.
    if (wasLate && !last.wasLate) return;
    for (const connection of this.dialling) {
      if (now - connection.dialledAt > DIAL_WITHIN_MS) this.dialFailed(connection, SILENT);
    }
    if (this.judge(now)) this.seek();
  }

  /** Returns whether another connection is wanted. If not, it ends the search for one. */
  private judge(now: number): boolean {
    const owed = new Owed();
    this.party.tick(owed);
    if (!this.current) return true;
    const { watch } = this.current;
    watch.tick(now, owed, this.pauses.at(-1)?.to ?? 0);
    const silenceMs = watch.silenceMs(now, owed);
    const isStalling = watch.isStalling(now, owed, 2 ** this.stalls);
    if (silenceMs > 0 && !this.suspicion) this.urls.preferGiven();
    this.suspicion = silenceMs > 0 ? SILENT : isStalling ? STALLING : undefined;
    if (!this.suspicion) this.stopDialling();
    else if (silenceMs > LAST_CHANCE_MS) this.drop(SILENT);
    return !this.current || this.suspicion !== undefined;
  }
}
