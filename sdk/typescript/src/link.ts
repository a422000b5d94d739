/**
 * The one connection: which node to dial, and when to give up on it.
 *
 * A node is left when it closes the connection, misses a ping, is caught in a lie, or keeps a request
 * waiting too long. Each node in a row that is left for being slow doubles the time that the next gets.
 */

import { dial, hangUp, soon } from "#platform";
import { Input, Output } from "./format/codec.js";
import { Directory } from "./format/directory.js";
import { ProofError } from "./format/tree.js";
import { LIMITS, Reply, type ReplyOf, Request, VERSION } from "./format/types.js";

const TICK_MS = 50;
/** How long a node may be silent before it is pinged: while answers are owed, while following, and idle. */
const PING_AFTER_MS = { answers: 250, watching: 2000, nothing: 20_000 };
const ANSWER_WITHIN_MS = 1000;
const DIAL_WITHIN_MS = 2000;
/** How long a request waits on a node that answers pings and nothing else. */
const PATIENCE_MS = 2000;
/** A request may wait this many times as long on a node that is answering others. */
const BUSY_NODE_FACTOR = 3;
const DOUBLINGS = 4;
const LONGEST_BACKOFF_MS = 1000;
/** Requests are sent together up to this size. */
const SEND_TOGETHER_BYTES = 256 << 10;
const URLS = 64;
const URL_BYTES = 2048;

export type Status = { connected: true; url: string } | { connected: false; url: string; why: string };

/** What is owed to the client now. `since` is by `Link.awakeMs`. */
export type Need = { kind: "answers"; since: number } | { kind: "watching" | "nothing" };

export interface Party {
  status(status: Status): void;
  reply(reply: Reply, bytes: number): void;
  /** Called often, for time limits. */
  tick(): Need;
}

/** How long to wait before another try, given a node's hint. */
export function backoffMs(tries: number, hintMs = 0): number {
  const wait = Math.min(LONGEST_BACKOFF_MS, Math.max(10 * 2 ** tries, 2 * hintMs));
  return (wait * (1 + Math.random())) / 2;
}

function socketUrl(url: string): string | undefined {
  const usable = /^(http|ws)s?:\/\/[^#?]*$/i.test(url) && URL.canParse(url);
  return usable ? `${url.replace(/^http/i, "ws").replace(/\/+$/, "")}/v1/socket` : undefined;
}

export class Link {
  /** Present once the link has been up. */
  directory!: Directory;
  isUp = false;
  /** Changes whenever a connection is lost. */
  epoch = 0;
  /** Time for which this program could hear the node. A blocked thread or a sleep is no fault of the node's. */
  awakeMs = 0;

  private socket: WebSocket | undefined;
  private readonly outgoing = new Output();
  private readonly ticker = setInterval(() => this.tick(), TICK_MS);
  private redial: ReturnType<typeof setTimeout> | undefined;
  private at = 0;
  private lastTag = 0;
  /** Connections lost since the last proved answer, and how many of them for being slow. */
  private failures = 0;
  private slow = 0;
  private tickedAt = performance.now();
  private heardAt = 0;
  private progressAt = 0;
  private pingedAt: number | undefined;

  constructor(
    private readonly urls: string[],
    readonly network: string,
    private readonly party: Party,
  ) {
    const wrong = urls.length === 0 ? "an empty list" : urls.find((url) => !socketUrl(url));
    if (wrong !== undefined) {
      this.close();
      throw new TypeError(`${wrong} is not a node's URL: give one like https://node.example:7400`);
    }
    this.redial = setTimeout(() => this.dial());
  }

  get url(): string {
    return this.urls[this.at]!;
  }

  tag(): number {
    return ++this.lastTag;
  }

  /** Does nothing unless the link is up. */
  send(request: Request): void {
    if (this.isUp) this.queue(request);
  }

  /** The node has given an answer that was proved. */
  progressed(): void {
    this.progressAt = this.awakeMs;
    this.failures = this.slow = 0;
  }

  /** Adds a URL that a node named. A client that was given only TLS URLs takes no others. */
  admit(url: string): void {
    const isTls = (url: string) => /^(https|wss):/i.test(url);
    const fits = this.urls.length < URLS && url.length <= URL_BYTES && socketUrl(url);
    if (fits && !this.urls.includes(url) && (isTls(url) || !this.urls.every(isTls))) this.urls.push(url);
  }

  /** Leaves the node of that epoch for something false that it sent. */
  blame(error: unknown, epoch = this.epoch): void {
    const what = error instanceof Error ? error.message : String(error);
    if (epoch === this.epoch) this.leave(`the node sent something false: ${what}`);
  }

  /** Drops the connection. The next node is dialled at once, unless all have just failed. */
  leave(why: string, wasSlow = false): void {
    if (!this.socket) return;
    const { url } = this;
    this.hangUp();
    this.slow = Math.min(DOUBLINGS, this.slow + Number(wasSlow));
    const rounds = ++this.failures / this.urls.length;
    this.at = (this.at + 1) % this.urls.length;
    this.redial = setTimeout(() => this.dial(), Number.isInteger(rounds) ? backoffMs(rounds - 1) : 0);
    this.party.status({ connected: false, url, why });
  }

  close(): void {
    clearInterval(this.ticker);
    clearTimeout(this.redial);
    this.hangUp();
  }

  private hangUp(): void {
    if (this.socket) hangUp(this.socket);
    this.socket = this.pingedAt = undefined;
    this.isUp = false;
    this.outgoing.at = 0;
    this.epoch++;
  }

  private dial(): void {
    const socket = (this.socket = dial(socketUrl(this.url)!, LIMITS.messageBytes));
    const { epoch } = this;
    this.heardAt = this.awakeMs;
    socket.binaryType = "arraybuffer";
    socket.onerror = socket.onclose = (event: Event) => {
      if (epoch === this.epoch)
        this.leave("message" in event ? String(event.message) : "the connection was closed");
    };
    socket.onmessage = ({ data }: MessageEvent<unknown>) => {
      try {
        if (!(data instanceof ArrayBuffer)) throw new ProofError("wrong_answer", "text");
        const input = new Input(new Uint8Array(data));
        while (!input.isEmpty && epoch === this.epoch) {
          const start = input.at;
          this.receive(Reply.read(input), input.at - start);
        }
      } catch (error) {
        this.blame(error, epoch);
      }
    };
  }

  private receive(reply: Reply, bytes: number): void {
    if (this.isUp) {
      [this.heardAt, this.pingedAt] = [this.awakeMs, undefined];
      this.party.reply(reply, bytes);
    } else if (reply.kind === "hello") {
      this.greet(reply);
    } else if (reply.kind === "founding") {
      const directory = new Directory(reply.policy.slice());
      if (directory.network !== this.network) throw new ProofError("bad_genesis");
      this.directory ??= directory;
      this.comeUp();
    }
  }

  private greet(hello: ReplyOf<"hello">): void {
    if (hello.version !== VERSION) {
      return this.leave(
        `the node speaks version ${hello.version} and this client ${VERSION}: upgrade the older`,
      );
    }
    if (hello.network !== this.network)
      return this.leave(`the node belongs to another network, ${hello.network}`);
    this.party.reply(hello, 0);
    if (this.directory) this.comeUp();
    else this.queue({ kind: "founding" });
  }

  private comeUp(): void {
    this.isUp = true;
    this.heardAt = this.awakeMs;
    this.party.status({ connected: true, url: this.url });
  }

  private queue(request: Request): void {
    if (this.outgoing.at === 0) soon(() => this.flush());
    if (this.outgoing.put(Request, request).at >= SEND_TOGETHER_BYTES) this.flush();
  }

  private flush(): void {
    if (this.outgoing.at > 0) this.socket?.send(this.outgoing.drain());
  }

  private tick(): void {
    const sinceMs = performance.now() - this.tickedAt;
    this.tickedAt += sinceMs;
    const now = (this.awakeMs += Math.min(sinceMs, 4 * TICK_MS));
    const need = this.party.tick();
    const factor = 2 ** this.slow;
    if (!this.isUp) {
      if (now - this.heardAt > DIAL_WITHIN_MS * factor) this.leave("the node did not answer in time", true);
    } else if (this.pingedAt !== undefined) {
      if (now - this.pingedAt > ANSWER_WITHIN_MS * factor)
        this.leave("the node did not answer in time", true);
    } else if (now - this.heardAt > PING_AFTER_MS[need.kind]) {
      this.pingedAt = now;
      this.send({ kind: "ping" });
    }
    if (this.isUp && need.kind === "answers") {
      const patience = PATIENCE_MS * factor;
      const servesOthers = this.failures === 0 && now - this.progressAt < patience;
      if (now - need.since > patience * (servesOthers ? BUSY_NODE_FACTOR : 1)) {
        this.leave("the node kept a request waiting too long", true);
      }
    }
  }
}
