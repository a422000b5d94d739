/**
 * Takes a client that writes to a busy committee from its home, the node that it chose, to a hub that its home names,
 * and back.
 *
 * The hub is dialled beside the connection in use, and nothing moves until it has welcomed the client. The writes that
 * are under way then get their verdicts where they are, and the old node feeds each follow until the new one has granted
 * it. The connection home stays open, so a hub that fails costs no dial.
 */

import { Connection, type Listener } from "./connection.js";
import type { Reply, ReplyOf } from "./format/types.js";
import type { OpenWrite } from "./lane.js";
import type { Link } from "./link.js";
import { BULK_BYTES } from "./pace.js";
import type { Queries } from "./queries.js";
import type { Target } from "./urls.js";
import type { Writes } from "./writes.js";

/** Offers to move, and asks a hub for room. A node that does not know them passes them over. */
const ROAMS = { kind: "cancel", tag: Number.MAX_SAFE_INTEGER - 3 } as const;
const VISITS = { kind: "cancel", tag: Number.MAX_SAFE_INTEGER - 4 } as const;
const MOST_HUBS = 6;
/** A move costs about as much as it saves on this many writes. */
const WRITES_BEFORE_ROAMING = 3;
/** A client with more open writes or queries than this makes good use of any node. */
const MOST_CALLS = 256;
/** The waits before a hub is dialled, and once none is left to try. Each ends at random in its second half. */
const REST_MS = { next: 200, none: 30_000 };
/** A hub is given up if the client is not there after this long, and a hub that has asked it to leave is left. */
const MOVE_WITHIN_MS = 4000;
/** How long the old node has for what was left with it. */
const LEFT_FOR_MS = 2000;
const PING_HOME_MS = 20_000;

/** A time in the second half of this wait. */
const jittered = (ms: number) => performance.now() + (ms * (1 + Math.random())) / 2;

/** The connection that is not in use. */
interface Other {
  readonly connection: Connection;
  /** The first two are a hub before the move, and a `former` one may still owe answers. */
  role: "dialled" | "welcoming" | "home" | "former";
  /** When it is given up, or its next ping is due. Times are by `performance.now()`. */
  dueAt: number;
  isPinged?: boolean;
}

interface Leftovers {
  readonly until: number;
  /** Each with when it was sent there. */
  readonly writes: Map<OpenWrite, number | undefined>;
}

export class Visits {
  private hasOffered = false;
  private hubs: { target: Target; node: string }[] = [];
  private restsUntil = 0;
  /** When it next takes a hub's advice to go elsewhere. Where all hubs pause, that bounds its moves. */
  private heedsHubAt = 0;
  private other: Other | undefined;
  private isAway = false;
  /** Present if the client is to go home, with when it stops waiting for a good moment. */
  private leavesBy: number | undefined;
  private left: Leftovers | undefined;

  constructor(
    private readonly link: Link,
    private readonly writes: Writes,
    private readonly queries: Queries,
    private readonly options: { discover: boolean; stay: boolean },
    /** `late` takes a reply from the old node, and `moved` is called once requests go to the new one. */
    private readonly party: { late(reply: Reply, bytes: number, from: Connection): void; moved(): void },
  ) {}

  /** Takes a word from the node in use. */
  steered({ steer }: ReplyOf<"steer">): void {
    if (steer.kind === "to") {
      const hubs = steer.hubs.slice(0, MOST_HUBS).flatMap(({ node, url, isInsider }) => {
        const target = this.link.urls.wayTo(url, this.options.discover && isInsider);
        return target ? { target, node } : [];
      });
      if (this.hasOffered) {
        [this.hasOffered, this.hubs] = [false, hubs];
        this.rest();
      } else if (this.isAway && hubs.length > 0 && this.heedsHubAt <= performance.now()) {
        // A hub that keeps pausing is still better than home, so it is left only for another.
        this.hubs = [...hubs, ...this.hubs.slice(0, MOST_HUBS)];
        this.heedsHubAt = jittered(REST_MS.none);
        this.leavesBy ??= performance.now() + MOVE_WITHIN_MS;
      }
    } else if (this.isAway && (steer.kind === "full" || steer.kind === "over")) {
      if (steer.kind === "over") this.hubs = [];
      this.leavesBy ??= performance.now() + MOVE_WITHIN_MS;
    }
  }

  /** Takes a reply whose signatures are checked, from a node that the client has moved on from. */
  async late(reply: Reply, from: Connection): Promise<void> {
    if (!this.left || from !== this.other?.connection) return;
    if (reply.kind === "verdicts") this.writes.judged(reply);
    else if (reply.kind === "live") this.queries.live(reply.page, true);
    else if (reply.kind === "declined") {
      this.queries.leftFollows.delete(reply.tag);
      if (this.owedThere().some(({ tag }) => tag === reply.tag))
        await this.writes.declined(reply.tag, reply.why);
    }
  }

  /** The connection in use is gone. */
  disconnected(): void {
    this.endLeftovers();
    if (this.other?.role !== "home") {
      // The hubs were near a home that is no more.
      this.hubs = [];
      this.giveUp(this.other?.connection);
    }
    if (this.isAway) this.rest();
    [this.isAway, this.hasOffered, this.leavesBy] = [false, false, undefined];
  }

  /** Hands over the connection home, after `leave` has dropped the hub. */
  takeHome(leave: () => void): Connection | undefined {
    if (this.other?.role !== "home") return undefined;
    leave();
    const { connection } = this.other;
    this.other = undefined;
    return connection;
  }

  /** Closes the connection that is not in use, if it is this one. */
  giveUp(connection: Connection | undefined): void {
    if (!connection || connection !== this.other?.connection) return;
    this.endLeftovers();
    connection.close();
    this.other = undefined;
    if (!this.isAway) this.rest();
  }

  close(): void {
    this.giveUp(this.other?.connection);
  }

  tick(): void {
    const now = performance.now();
    if (this.left) {
      this.cancelThere(this.queries.takeLeftFollows(false));
      const isSettled = this.queries.leftFollows.size === 0 && this.owedThere().length === 0;
      if (isSettled || this.left.until <= now) this.endLeftovers();
    }
    if (!this.left && this.other?.role === "former") this.giveUp(this.other.connection);
    const { other, leavesBy } = this;
    const isCalled = other?.role === "welcoming" || (other?.role === "home" && leavesBy !== undefined);
    if (other && isCalled && this.isGoodMoment()) return this.changePlaces(other.connection);
    if (leavesBy !== undefined && (leavesBy <= now || !other))
      return this.link.leave("the hub has sent its visitors home", true);
    if (!other) {
      if (this.link.isUp && !this.isAway && !this.options.stay && this.restsUntil <= now) this.setOut();
    } else if (other.dueAt <= now) {
      if (other.role !== "home" || other.isPinged) return this.giveUp(other.connection);
      [other.isPinged, other.dueAt] = [true, now + PING_HOME_MS];
      other.connection.send({ kind: "ping" });
    }
  }

  private rest(): void {
    this.restsUntil = jittered(this.hubs.length > 0 ? REST_MS.next : REST_MS.none);
  }

  private setOut(): void {
    const { link } = this;
    const hub = this.hubs.shift();
    if (hub) {
      const connection = new Connection(hub.target, link.network, link.directory, this.listener(hub.node));
      this.other = { connection, role: "dialled", dueAt: performance.now() + MOVE_WITHIN_MS };
    } else if (!this.hasOffered && link.writesSent >= WRITES_BEFORE_ROAMING) {
      this.hasOffered = this.options.discover || link.urls.count > 1;
      if (this.hasOffered) link.send(ROAMS);
    }
  }

  private listener(node?: string): Listener {
    return {
      greeted: (connection) => (connection.node === node ? connection.send(VISITS) : this.giveUp(connection)),
      lost: (connection) => this.giveUp(connection),
      reply: (reply, bytes, connection) => {
        const other = this.other!;
        if (other.role === "home" || other.role === "former") {
          if (reply.kind === "hello") other.isPinged = false;
          else if (this.left) this.party.late(reply, bytes, connection);
        } else if (reply.kind === "steer" && reply.steer.kind === "welcome") other.role = "welcoming";
        else this.giveUp(connection);
      },
    };
  }

  /** Whether no query, no ordered write and no large one is under way. */
  private isGoodMoment(): boolean {
    if (this.left || !this.link.isUp || !this.queries.isAtRest(MOST_CALLS)) return false;
    const sent = this.writes.underWay();
    const isLone = ({ lane, signed }: OpenWrite) =>
      !lane.isWriters && lane.open.size === 1 && signed!.bytes.length < BULK_BYTES;
    return sent.length <= MOST_CALLS && sent.every(isLone);
  }

  private changePlaces(next: Connection): void {
    const now = performance.now();
    const writes = new Map(this.writes.underWay().map((write) => [write, write.sentAt]));
    const connection = this.link.moveTo(next);
    connection.listener = this.listener();
    [this.isAway, this.leavesBy, this.left] = [!this.isAway, undefined, { until: now + LEFT_FOR_MS, writes }];
    this.other = this.isAway
      ? { connection, role: "home", dueAt: now + PING_HOME_MS }
      : { connection, role: "former", dueAt: now + LEFT_FOR_MS };
    this.party.moved();
    this.queries.reopenFollows();
  }

  private owedThere(): OpenWrite[] {
    const isOwed = ([write, sentAt]: [OpenWrite, number | undefined]) =>
      write.sentAt === sentAt && write.lane.open.has(write);
    return [...(this.left?.writes ?? [])].filter(isOwed).map(([write]) => write);
  }

  private cancelThere(tags: number[]): void {
    for (const tag of tags) this.other?.connection.send({ kind: "cancel", tag });
  }

  /** Takes back all that was left at the old node. */
  private endLeftovers(): void {
    const writes = this.owedThere();
    this.cancelThere([...writes.map(({ tag }) => tag), ...this.queries.takeLeftFollows(true)]);
    for (const write of writes) write.lane.turnedAway(write, 0);
    this.left = undefined;
  }
}
