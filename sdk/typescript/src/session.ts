/**
 * Joins the link to the writes and queries. No reply reaches them before its certificate is checked.
 *
 * Signatures are checked many at once, and replies are taken up in the order in which they came. One
 * from an unknown charter steps aside until the node has shown the handovers, so it holds up no other.
 */

import { ProofError } from "./format/tree.js";
import type { Certificate, Reply } from "./format/types.js";
import { Link, type Need, type Party, type Status } from "./link.js";
import { Queries } from "./queries.js";
import type { Outbox } from "./store.js";
import { View } from "./view.js";
import { Writes } from "./writes.js";

/** The most that replies may hold while they wait to be checked. Past it the node is left. */
const WAITING_BYTES = 128 << 20;
/** About what a waiting reply takes beside its encoding. */
const OVERHEAD_BYTES = 512;
const CHARTER_WITHIN_MS = 10_000;

export class Session implements Party {
  readonly link: Link;
  readonly writes: Writes;
  readonly queries: Queries;
  private inTurn = Promise.resolve();
  private waitingBytes = 0;
  /** The charters that are being fetched, by committee and generation. */
  private readonly fetching = new Map<string, Promise<unknown>>();

  constructor(
    urls: string[],
    network: string,
    private readonly options: {
      outbox: Outbox | undefined;
      discover: boolean;
      tickets: Uint8Array[];
      onStatus(status: Status): void;
    },
  ) {
    const view = new View();
    this.link = new Link(urls, network, this);
    this.writes = new Writes(this.link, view, options.outbox);
    this.queries = new Queries(this.link, view);
  }

  close(): void {
    this.link.close();
    this.writes.close();
    this.queries.close();
  }

  status(status: Status): void {
    for (const ticket of this.options.tickets) this.link.send({ kind: "ticket", ticket });
    for (const side of [this.writes, this.queries]) {
      if (status.connected) side.connected();
      else side.disconnected();
    }
    queueMicrotask(() => this.options.onStatus(status));
  }

  tick(): Need {
    const since = Math.min(this.writes.tick(), this.queries.tick());
    if (since < Infinity) return { kind: "answers", since };
    return { kind: this.queries.isFollowing ? "watching" : "nothing" };
  }

  reply(reply: Reply, bytes: number): void {
    if (reply.kind === "hello") {
      this.writes.clock.hear(reply.time);
      this.queries.clock.hear(reply.time);
      return;
    }
    const { epoch } = this.link;
    const weight = bytes + OVERHEAD_BYTES;
    if (this.waitingBytes + weight > WAITING_BYTES)
      return this.link.leave("replies came faster than they could be checked");
    this.waitingBytes += weight;
    void this.check(reply, epoch)
      .catch((error) => this.link.blame(error, epoch))
      .finally(() => (this.waitingBytes -= weight));
  }

  private async check(reply: Reply, epoch: number): Promise<void> {
    const { directory } = this.link;
    const certificate =
      "page" in reply
        ? reply.page.head.certificate
        : reply.kind === "verdicts"
          ? reply.certificate
          : undefined;
    if (certificate && !directory.knows(certificate)) {
      const ns = this.subject(reply);
      if (ns === undefined) return;
      await this.fetchCharter(certificate, ns);
    }
    const verified = certificate && directory.verify(certificate);
    const taken = Promise.all([verified, this.inTurn]).then(() =>
      epoch === this.link.epoch ? this.take(reply) : undefined,
    );
    this.inTurn = taken.catch((error) => this.link.blame(error, epoch));
    await this.inTurn;
  }

  /** The namespace that a certified reply is about, unless nobody waits for it. */
  private subject(reply: Reply): string | undefined {
    if ("page" in reply) return reply.page.head.item.ns;
    return reply.kind === "verdicts"
      ? reply.verdicts.map(({ tag }) => this.writes.ns(tag)).find(Boolean)
      : undefined;
  }

  private fetchCharter({ statement }: Certificate, ns: string): Promise<unknown> {
    const name = `${statement.committee}/${statement.generation}`;
    let fetched = this.fetching.get(name);
    if (!fetched) {
      fetched = this.queries
        .ask(ns, { kind: "locate" }, {}, CHARTER_WITHIN_MS)
        .finally(() => this.fetching.delete(name));
      this.fetching.set(name, fetched);
    }
    return fetched;
  }

  private async take(reply: Reply): Promise<void> {
    switch (reply.kind) {
      case "verdicts":
        return this.writes.judged(reply);
      case "declined":
        this.queries.declined(reply.tag, reply.why);
        return this.writes.declined(reply.tag, reply.why);
      case "live":
        return this.queries.live(reply.page);
      case "located":
        if ((await this.queries.located(reply)) && this.options.discover)
          for (const { url } of reply.members) this.link.admit(url);
        return;
      case "page":
      case "policy":
        return this.queries.answered(reply);
      default:
        throw new ProofError("wrong_answer", "it sent what nobody asked for");
    }
  }
}
