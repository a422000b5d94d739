/**
 * Joins the link to the writes and queries. No reply reaches them before its certificate is checked.
 *
 * Signatures are checked many at once, and replies are taken up in the order in which they came. One
 * from an unknown charter steps aside until the node has shown its decree and handovers, so it holds up no other.
 */

import { Budget } from "./budget.js";
import { Clock } from "./clock.js";
import type { Connection, Reading } from "./connection.js";
import { eraOf } from "./format/decree.js";
import { ProofError } from "./format/tree.js";
import type { Certificate, Query, Reply } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { Link, type Party, type Status } from "./link.js";
import { Parts } from "./parts.js";
import { PRESENT_ERA, Queries } from "./queries.js";
import type { Outbox } from "./store.js";
import { View } from "./view.js";
import { Visits } from "./visits.js";
import type { Owed } from "./watch.js";
import { Writes } from "./writes.js";

/** The most that replies may hold while they wait to be checked. Past it the node is left. */
const WAITING_BYTES = 128 << 20;
/** About what a waiting reply takes beside its encoding. */
const OVERHEAD_BYTES = 512;
const LOCATE_WITHIN_MS = 10_000;
/** A charter may wait behind all that is on a slow link. Pings show much sooner if the node keeps it back. */
const CHARTER_WITHIN_MS = 300_000;
/** How often the client asks which nodes there are. After a change of node it asks within the shorter time. */
const DISCOVER_MS = { always: 300_000, reconnected: 5000 };
/** How often a node's doubtful time is checked against a certified one. */
const PROBE_EVERY_MS = 10_000;
/** Asks who the stewards are. A node answers only if they have ever changed. */
const STEWARDS = { kind: "cancel", tag: Number.MAX_SAFE_INTEGER } as const;
/** Names the highest version that this client knows, which is 5. */
const SPEAKS = { kind: "cancel", tag: 2 ** 52 + 5 } as const;

export class Session implements Party {
  readonly link: Link;
  readonly writes: Writes;
  readonly parts: Parts;
  readonly queries: Queries;
  readonly clock: Clock;
  readonly budget: Budget;
  /** The last check of a doubtful time. */
  probing = Promise.resolve();
  private readonly visits: Visits;
  private probeAt = 0;
  /** Until it has asked once, the client may know no way out of its first node's site. */
  private discoverAt = 0;
  private inTurn = Promise.resolve();
  private waitingBytes = 0;
  /** The charters that are being fetched, by committee and generation. */
  private readonly fetching = new Map<string, { fetched: Promise<unknown>; withdraw: () => void }>();

  constructor(
    urls: string[],
    network: string,
    private readonly options: {
      outbox: Outbox | undefined;
      key: Signer | undefined;
      discover: boolean;
      stay: boolean;
      tickets: Uint8Array[];
      onStatus(status: Status): void;
    },
  ) {
    const view = new View();
    this.link = new Link(urls, network, this);
    this.clock = new Clock(network);
    this.budget = new Budget(this.link.pace.down);
    this.queries = new Queries(this.link, view, this.clock);
    this.writes = new Writes(this.link, this.queries, this.clock, options.outbox, options.key);
    this.parts = new Parts(this.link, this.writes, options.outbox);
    this.visits = new Visits(this.link, this.writes, this.queries, options, {
      late: (reply, bytes, from) => this.reply(reply, bytes, from),
      moved: () => {
        const status = { connected: true, url: this.link.url! } as const;
        this.introduce();
        queueMicrotask(() => options.onStatus(status));
      },
    });
  }

  close(): void {
    this.link.close();
    this.visits.close();
    this.writes.close();
    this.queries.close();
  }

  takeHome(leave: () => void): Connection | undefined {
    return this.visits.takeHome(leave);
  }

  private introduce(): void {
    this.link.send(SPEAKS);
    this.link.send(STEWARDS);
    for (const ticket of this.options.tickets) this.link.send({ kind: "ticket", ticket });
  }

  status(status: Status): void {
    this.introduce();
    if (!status.connected) this.visits.disconnected();
    if (!status.connected) for (const { withdraw } of this.fetching.values()) withdraw();
    for (const side of [this.writes, this.queries]) {
      if (status.connected) side.connected();
      else side.disconnected();
    }
    // The delay is random, so that the clients of a node that has failed do not all ask at once.
    if (this.link.epoch > 0) this.discoverAt = performance.now() + Math.random() * DISCOVER_MS.reconnected;
    this.discover();
    queueMicrotask(() => this.options.onStatus(status));
  }

  tick(owed: Owed): void {
    this.visits.tick();
    this.writes.tick(owed);
    this.queries.tick(owed);
    this.discover();
  }

  paused(from: number): void {
    this.queries.paused(from);
  }

  reading(reading: Reading): void {
    this.clock.hear(reading);
    if (reading.heardAt >= this.probeAt && this.clock.doubts(this.link.network)) {
      this.probeAt = reading.heardAt + PROBE_EVERY_MS;
      this.probing = this.queries.probe(this.link.network);
    }
  }

  reply(reply: Reply, bytes: number, from: Connection): void {
    const { epoch } = this.link;
    const weight = bytes + OVERHEAD_BYTES;
    if (this.waitingBytes + weight > WAITING_BYTES)
      return this.link.leave("replies came faster than they could be checked");
    this.waitingBytes += weight;
    void this.check(reply, bytes, epoch, from)
      .catch((error) => this.blame(error, epoch, from))
      .finally(() => (this.waitingBytes -= weight));
  }

  private blame(error: unknown, epoch: number, from: Connection): void {
    if (this.link.uses(from)) this.link.blame(error, epoch);
    else this.visits.giveUp(from);
  }

  /** Asks which nodes there are, if that is due. */
  private discover(): void {
    if (!this.options.discover || !this.link.isUp || performance.now() < this.discoverAt) return;
    this.discoverAt = performance.now() + DISCOVER_MS.always;
    this.link.send(STEWARDS);
    void this.queries.inquire(this.link.network, { kind: "locate" }, LOCATE_WITHIN_MS);
  }

  private async check(reply: Reply, bytes: number, epoch: number, from: Connection): Promise<void> {
    const { directory } = this.link;
    const certificate =
      "page" in reply
        ? reply.page.head.certificate
        : reply.kind === "verdicts"
          ? reply.certificate
          : undefined;
    if (!certificate || directory.knows(certificate)) return this.verify(reply, certificate, epoch, from);
    const ns = this.subject(reply);
    if (ns === undefined) return;
    if (reply.kind === "page" || reply.kind === "policy") this.queries.steppedAside(reply.tag, bytes);
    const era = eraOf(certificate.statement);
    await this.fetchCharter(
      certificate,
      ns,
      directory.knowsEra(era) ? { kind: "locate" } : { kind: "decree", era },
    );
    if (!directory.knows(certificate) && epoch === this.link.epoch) {
      // No node shows a replaced committee's charters, so only a decree can still excuse this one.
      await this.fetchCharter(certificate, ns, { kind: "decree", era: PRESENT_ERA });
      directory.checkEra(certificate, ns);
    }
    await this.verify(reply, certificate, epoch, from);
  }

  private async verify(
    reply: Reply,
    certificate: Certificate | undefined,
    epoch: number,
    from: Connection,
  ): Promise<void> {
    const verified = certificate && this.link.directory.verify(certificate);
    const taken = Promise.all([verified, this.inTurn]).then(() =>
      epoch !== this.link.epoch
        ? undefined
        : this.link.uses(from)
          ? this.take(reply)
          : this.visits.late(reply, from),
    );
    this.inTurn = taken.catch((error) => this.blame(error, epoch, from));
    await this.inTurn;
  }

  /** The namespace that a certified reply is about, unless nobody waits for it. */
  private subject(reply: Reply): string | undefined {
    if ("page" in reply) return reply.page.head.item.ns;
    return reply.kind === "verdicts"
      ? reply.verdicts.map(({ tag }) => this.writes.ns(tag)).find(Boolean)
      : undefined;
  }

  private fetchCharter({ statement }: Certificate, ns: string, query: Query): Promise<unknown> {
    const name = `${statement.committee}/${statement.generation}`;
    let fetch = this.fetching.get(name);
    if (!fetch) {
      const question = { ns, query, access: {}, timeoutMs: CHARTER_WITHIN_MS };
      let withdraw = () => {};
      const fetched = new Promise((answer, fail) => {
        const stop = this.queries.start({ ...question, answer, fail });
        // The later parts of a long chain are other queries.
        withdraw = () => (stop(), answer(undefined));
      }).finally(() => this.fetching.delete(name));
      this.fetching.set(name, (fetch = { fetched, withdraw }));
    }
    return fetch.fetched;
  }

  private async take(reply: Reply): Promise<void> {
    switch (reply.kind) {
      case "verdicts":
        return this.writes.judged(reply);
      case "declined":
        this.queries.declined(reply.tag, reply.why);
        return this.writes.declined(reply.tag, reply.why);
      case "held":
        return this.writes.held(reply.committees);
      case "steer":
        return this.visits.steered(reply);
      case "live":
        return this.queries.live(reply.page);
      case "located":
        if ((await this.queries.located(reply)) && this.options.discover)
          for (const { url } of reply.members) this.link.urls.admit(url);
        return;
      case "decree":
        return this.queries.decreed(reply);
      case "stewards": {
        const { url, urls, directory } = this.link;
        return url && urls.isGiven(url) ? directory.learnStewards(url, reply) : undefined;
      }
      case "page":
      case "policy":
        return this.queries.answered(reply);
      default:
        throw new ProofError("wrong_answer", "it sent what nobody asked for");
    }
  }
}
