/** One WebSocket: its greeting, and the packing of requests and replies into messages. */

import { dial, hangUp, soon } from "#platform";
import { Input, Output } from "./format/codec.js";
import { Directory } from "./format/directory.js";
import { ProofError } from "./format/tree.js";
import { LIMITS, Reply, type ReplyOf, Request, VERSION } from "./format/types.js";
import { BULK_BYTES } from "./pace.js";
import { socketUrl, type Target } from "./urls.js";

/** A node's word on the time, which it gave between two readings of `performance.now()`. */
export interface Reading {
  time: number;
  askedAt: number;
  heardAt: number;
}

/** A closed connection calls none of these. */
export interface Listener {
  /** The node has shown that it serves this network. */
  greeted(connection: Connection, reading: Reading, directory: Directory): void;
  reply(reply: Reply, bytes: number, connection: Connection): void;
  lost(connection: Connection, why: string, wasLie: boolean): void;
}

/** A socket is full once it holds this much, or has taken it with no pause in which replies could be read. */
const AMPLE_BYTES = 8 << 20;

export const describe = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export class Connection {
  readonly dialledAt = performance.now();
  /** The key that the node has greeted with, and its word on the time then. */
  node: string | undefined;
  reading: Reading | undefined;
  private socket: WebSocket | undefined;
  private readonly outgoing = new Output();
  private burstBytes = 0;
  private isGreeted = false;
  private isClosed = false;

  /** Without a `directory`, the node is asked for the network's founding policy. */
  constructor(
    readonly target: Target,
    private readonly network: string,
    private readonly directory: Directory | undefined,
    public listener: Listener,
  ) {
    try {
      this.open(dial(socketUrl(target.url)!, LIMITS.messageBytes, target.turns++));
    } catch (error) {
      // A browser refuses some URLs at once, such as a `ws://` one on an HTTPS page.
      queueMicrotask(() => this.lose(describe(error)));
    }
  }

  /** Requests that are made together are sent together, in messages that a slow link carries quickly. */
  send(request: Request): void {
    if (this.outgoing.at === 0) soon(() => (this.flush(), (this.burstBytes = 0)));
    if (this.outgoing.put(Request, request).at >= BULK_BYTES) this.flush();
  }

  get isFull(): boolean {
    return Math.max(this.socket?.bufferedAmount ?? 0, this.burstBytes) >= AMPLE_BYTES;
  }

  flush(): void {
    if (this.outgoing.at === 0 || this.isClosed) return;
    this.burstBytes += this.outgoing.at;
    this.socket?.send(this.outgoing.drain());
  }

  close(): void {
    this.isClosed = true;
    if (this.socket) hangUp(this.socket);
  }

  private lose(why: string, wasLie = false): void {
    if (!this.isClosed) this.listener.lost(this, why, wasLie);
  }

  private open(socket: WebSocket): void {
    this.socket = socket;
    socket.binaryType = "arraybuffer";
    socket.onerror = socket.onclose = (event: Event) =>
      this.lose("message" in event ? String(event.message) : "the connection was closed");
    socket.onmessage = ({ data }: MessageEvent<unknown>) => {
      try {
        if (!(data instanceof ArrayBuffer)) throw new ProofError("wrong_answer", "text");
        for (const input = new Input(new Uint8Array(data)); !input.isEmpty && !this.isClosed;) {
          const start = input.at;
          this.receive(Reply.read(input), input.at - start);
        }
      } catch (error) {
        this.lose(describe(error), true);
      }
    };
  }

  private receive(reply: Reply, bytes: number): void {
    if (this.isGreeted) {
      this.listener.reply(reply, bytes, this);
    } else if (reply.kind === "hello") {
      this.hello(reply);
    } else if (reply.kind === "founding" && this.reading) {
      const directory = new Directory(reply.policy.slice());
      if (directory.network !== this.network) throw new ProofError("bad_genesis");
      this.greet(this.reading, directory);
    }
  }

  private hello({ version, network, node, time }: ReplyOf<"hello">): void {
    if (version !== VERSION) {
      return this.lose(`the node speaks version ${version} and this client ${VERSION}: upgrade the older`);
    }
    if (network !== this.network) return this.lose(`the node belongs to another network, ${network}`);
    this.node = node;
    this.reading = { time, askedAt: this.dialledAt, heardAt: performance.now() };
    if (this.directory) this.greet(this.reading, this.directory);
    else this.send({ kind: "founding" });
  }

  private greet(reading: Reading, directory: Directory): void {
    this.isGreeted = true;
    this.listener.greeted(this, reading, directory);
  }
}
