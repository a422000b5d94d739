/** The calls that an application makes. All share one connection, which moves between nodes as needed. */

import { Catalog, type Source } from "./app-catalog.js";
import { mayNeedSweep, OwedSweeps, sweepAfter } from "./app-marks.js";
import { AppReader, type Rules } from "./app-reader.js";
import { Looks } from "./app-starts.js";
import { App } from "./app.js";
import { settledBy, withinReach } from "./clock.js";
import { type ClosingState, watchClosing } from "./closing.js";
import { batchAction, dataAction } from "./data.js";
import { moveClose, setsClosing } from "./early-close.js";
import { encode } from "./format/codec.js";
import { toHex } from "./format/hash.js";
import type { Entry } from "./format/page.js";
import { parseKey } from "./format/printed.js";
import { changeFor, grantOf, isGrant, thaws, type Settings, withdrawalOf } from "./format/settings.js";
import { type Action, type Change, FirstPolicy, type Invitation } from "./format/types.js";
import { LIMITS, type NodeInfo, type Role, ROLES } from "./format/types.js";
import { checkId, namespaceId, payloadOf, type Reading, type Signer, split } from "./format/write.js";
import type { Span } from "./feed.js";
import { DeadLetters } from "./group/letters.js";
import { type Calls, type GatheredId, parseGathered, Recent, retryGathered, submitOwn } from "./gathered.js";
import { Gatherer } from "./gathering.js";
import { GroupLog } from "./group/log.js";
import { begin, type Lag, lagOf, seek } from "./group/places.js";
import { persist } from "./group/tries.js";
import { type OwnPlaces, Worker } from "./group/worker.js";
import { checkPublic, parseInvitation, parseTicket, parseToken } from "./key.js";
import type { Draft } from "./lane.js";
import type { Status } from "./link.js";
import { hasLosses, lostWrites } from "./lost.js";
import { checkName, ID } from "./names.js";
import { only, onlyFields } from "./options.js";
import { ReadError, saved, type Written } from "./outcome.js";
import { type ChangeAt, type GrantsAt, type Head, type Numbers } from "./points.js";
import { plainChange, plainGrants, plainNumbers } from "./points.js";
import { fetchPolicy, type Policy } from "./policy.js";
import { type Access, TIME } from "./queries.js";
import { optionsForAdd, parseCursor, Reader } from "./reader.js";
import { datedReceipt } from "./receipt.js";
import { recover, type Recovered } from "./recovery.js";
import { namingWhatWasKept, resumption } from "./resumption.js";
import { Session } from "./session.js";
import { Outbox, type Store } from "./store.js";
import { CallOrder, longAgoIfTrimmed } from "./withdrawals.js";
import { Writer } from "./writer.js";

const TIMEOUT_MS = 30_000;
const LIFETIME_MS = 30_000;
const TRIES = 3;
const LEASE_MS = { least: 1000, usual: 10_000, most: 3_600_000 };

/** The options of each kind of call. */
const BASIC = ["key", "timeoutMs"] as const;
const ACCESS = [...BASIC, "token"] as const;
const WRITE = [...BASIC, "id", "expectSeq", "era", "lifetimeMs"] as const;

export interface Options {
  /** Nodes to try, in order. */
  urls: string | string[];
  /** The network's ID. Every proof is checked against it. */
  network: string;
  /** Signs unless a call names another. A namespace's name stands for this key's namespace of that name. */
  key?: Signer;
  /** Operators' tickets, on a network that wants one for each key that creates namespaces. */
  tickets?: string[];
  /** Keeps the outbox and saved cursors. */
  store?: Store;
  /** How long connecting, a write or one page may take. The default is 30 s. */
  timeoutMs?: number;
  /** Whether to fail over also to the nodes that `locate` and handovers reveal. The default is true. */
  discover?: boolean;
  /** Whether the client keeps to its node while a committee is busy, where it would move to a hub that the node names. */
  stay?: boolean;
  onStatus?: (status: Status) => void;
}

export interface WriteOptions extends Numbers {
  /** A list signs as the owners, acting together. */
  key?: Signer | Signer[];
  /** A name, or the `id` of an earlier outcome. Of one key's writes with one ID, at most one is ever saved. */
  id?: string;
  /** How long after the call the write may still land. The default is 30 s. */
  lifetimeMs?: number;
  timeoutMs?: number;
}

type Since = { since?: number; reading?: Reading };

export interface AccessOptions {
  key?: Signer;
  /** A reader's token, in place of a key. */
  token?: string;
  timeoutMs?: number;
}

export interface ReadOptions extends AccessOptions {
  /** The first entry: 1 by default. `earliest` passes over what was trimmed, and `next` is the one after the last. */
  from?: number | "earliest" | "last" | "last-data" | "next";
  /** Passes over the entries from before this time, in milliseconds since the Unix epoch. */
  since?: number;
  /** Has a follow give only the newest data entry, at most this often. From the start, it begins with the last data. */
  latestMs?: number;
  /** Is told of a namespace that cannot be read, and the others go on. Without it, the read throws. */
  onError?: (error: ReadError) => void;
  /** The last entry wanted. */
  to?: number;
  /** Goes on past the present end. */
  follow?: boolean;
  /** Waits for the namespace to be created. */
  wait?: boolean;
  /** A reader's cursor. Where it has a place in a namespace, that replaces `from`. */
  resume?: string;
  /** As `resume`, with the cursor that `Reader.save` last stored under this name. */
  savedAs?: string;
}

export interface AppOptions extends Pick<ReadOptions, "key" | "timeoutMs" | "follow" | "resume" | "since"> {
  /** Where the first read, with no `resume`, starts in each namespace. All of a later namespace is new. */
  from?: "earliest" | "last" | "last-data" | "next";
  /** Is told of each namespace that cannot be read. The default is `console.warn`. If it throws, the loop does. */
  onError?: (error: ReadError) => void;
}

/** What a group reads: all of an `app`, or one namespace. The key must read that, and write in the group. */
export type GroupOptions = ({ app: string } | { ns: string }) & { key?: Signer };

export type WorkerOptions = GroupOptions &
  Pick<AppOptions, "follow" | "onError"> & {
    /** How long after its last word the worker loses its shares: from 1 s to 1 h, and 10 s by default. */
    leaseMs?: number;
    /** For a caller that keeps the places in its own transactions. It is called for each new claim. */
    places?: OwnPlaces;
    /** Where a new group begins: with the `earliest` entries by default, or with only those that come `next`. */
    from?: "earliest" | "next";
    /** How often one entry may be rejected, before it is a dead letter or is reported. The default is 3. */
    tries?: number;
    /** The namespace that records such an entry. Without one, it holds up its own namespace. */
    deadLetter?: string;
    /** Goes on where a trim has passed the group's place, with a notice of kind `missed`. */
    skipTrimmed?: boolean;
    /** Gives a notice of kind `closed` for each namespace that closes. */
    closes?: boolean;
  };

export class Client {
  readonly network: string;
  /** The writes that an earlier run left in the outbox, oldest first. They have been sent again. */
  recovered: Recovered[] = [];
  private readonly session: Session;
  private readonly calls = new CallOrder();
  private readonly owedSweeps = new OwedSweeps();
  private readonly recent = new Recent();

  private constructor(
    private readonly options: Options,
    onStatus: (status: Status) => void,
    private readonly outbox: Outbox | undefined,
  ) {
    this.network = options.network;
    const { urls, key, discover = true, stay = false } = options;
    const tickets = (options.tickets ?? []).map(parseTicket);
    this.session = new Session([urls].flat(), this.network, {
      outbox,
      key,
      discover,
      stay,
      tickets,
      onStatus,
    });
  }

  /** Resolves once a node of the network has answered. */
  static async connect(given: Options): Promise<Client> {
    only(given, ...BASIC, "urls", "network", "tickets", "store", "discover", "stay", "onStatus");
    const options = { ...given, network: given.network.trim().toLowerCase() };
    if (!ID.test(options.network)) throw new TypeError("a network's ID is 64 hexadecimal digits");
    const outbox = options.store && new Outbox(options.store, options.network);
    const left = (await outbox?.load()) ?? [];
    let trouble = "no node answered";
    let connected = () => {};
    const onStatus = (status: Status) => {
      if (status.connected) connected();
      else trouble = `${status.url}: ${status.why}`;
      options.onStatus?.(status);
    };
    const client = new Client(options, onStatus, outbox);
    try {
      const timeoutMs = client.timeout({});
      const isUp = new Promise<true>((resolve) => (connected = () => resolve(true)));
      if (!(await settledBy(isUp, performance.now() + timeoutMs)))
        throw new Error(`cannot connect: ${trouble}`);
      // If the local clock and the node disagree, `time()` is right only once a committee has settled it.
      await client.session.probing;
      const swept = (ns: string, writing: Promise<Written>, change: Change) =>
        options.key ? client.swept(ns, writing, change, {}) : writing;
      if (outbox) client.recovered = recover(client.session, outbox, left, timeoutMs, swept);
    } catch (error) {
      client.close();
      throw error;
    }
    return client;
  }

  /** The node in use, if one is connected. */
  get url(): string | undefined {
    return this.session.link.url;
  }

  /** The network's time, in milliseconds since the Unix epoch. Set expiries by it, not by the local clock. */
  time(): number {
    return this.session.clock.time();
  }

  /** The ID of the namespace that the public key `owner` creates under `name`. It needs no node. */
  namespace(name: string, owner = this.signer({}).public): string {
    return namespaceId(encode(FirstPolicy, this.firstPolicy(name, owner)));
  }

  /**
   * Creates a private namespace and returns its ID. It is safe to repeat. Throws `WriteError`.
   * After a recovery a new namespace starts frozen, unless `acceptEra` is that recovery's era or a later one.
   */
  async create(
    name: string,
    options: { key?: Signer; acceptEra?: number; timeoutMs?: number } = {},
  ): Promise<string> {
    only(options, ...BASIC, "acceptEra");
    checkName(name);
    return this.createAny(name, options);
  }

  /** @internal As `create`, with any name that the nodes take. */
  async createAny(
    name: string,
    { acceptEra = 0, ...options }: { key?: Signer; acceptEra?: number; timeoutMs?: number },
  ): Promise<string> {
    const owner = this.signer(options).public;
    const ns = this.namespace(name, owner);
    const created = await this.send(ns, { kind: "create", policy: this.firstPolicy(name, owner) }, options);
    saved(created);
    const era = created.outcome === "saved" ? created.era : undefined;
    if (era !== undefined && era <= acceptEra) {
      // It expects number 2, so it never thaws or opens a namespace that has a history.
      const first = { ...options, expectSeq: 2 };
      const resumed = await (hasLosses(this.session.link.directory, era)
        ? this.resumeFrom(ns, true, first).catch((error: unknown) => {
            if (!(error instanceof ReadError && error.code === "frozen")) throw error;
          })
        : this.change(ns, { kind: "resume", era, open: true }, first));
      const hasHistory =
        resumed && "reason" in resumed && ["seq_passed", "withheld"].includes(resumed.reason);
      if (resumed && !hasHistory) saved(resumed);
    }
    return ns;
  }

  /**
   * As its owners, lets a recovered namespace go on, though its last entries may be lost. Unless it is `open`,
   * it admits only its owners, and of what was lost this repeats only a recovery commitment and an end of public
   * reading. It writes nothing, and gives `undefined`, if the namespace is already as asked.
   * Before it opens, this repeats what a recovery found and had to leave out: the trim for its floor, its settings, a
   * change of owners, revocations and a deletion. After a deletion it is refused as `deleted`. After a lost close, or
   * a change that no backup proves, it leaves the namespace shut and throws a `ReadError` that is `frozen`.
   */
  async resume(
    ns: string,
    given: Pick<WriteOptions, "key" | "timeoutMs"> & { open?: boolean } = {},
  ): Promise<Written | undefined> {
    only(given, ...BASIC, "open");
    const { open = true, ...options } = given;
    return this.resumeFrom(ns, open, options);
  }

  /** Only the first step takes `expectSeq`. */
  private async resumeFrom(ns: string, open: boolean, options: WriteOptions): Promise<Written | undefined> {
    const [era, steps] = await this.stepsToResume(this.id(ns), open, options);
    for (const [at, step] of steps.entries()) {
      const expectSeq = at === 0 ? options.expectSeq : undefined;
      const written = await this.changeAlone(ns, step, { ...options, expectSeq, era });
      if (at === steps.length - 1 && step.kind === "resume" && step.open === open) return written;
      // Its bytes would pass for those of the whole.
      if (written.outcome !== "saved") return { ...written, write: undefined };
    }
    // Something was undecided, and the entries that a recovery had withheld may have decided it.
    return steps.length > 0 ? this.resumeFrom(ns, open, { ...options, expectSeq: undefined }) : undefined;
  }

  private async stepsToResume(ns: string, open: boolean, options: WriteOptions): Promise<[number, Change[]]> {
    const as = { key: [this.signer(options)].flat()[0], timeoutMs: options.timeoutMs };
    let policy;
    try {
      policy = await this.wholePolicy(ns, { ...options, ...as });
    } catch (error) {
      if (!(error instanceof ReadError && error.code === "frozen")) throw error;
      // Only the withheld entries may name this key as an owner.
      await this.size(ns, { timeoutMs: options.timeoutMs });
      const era = this.knownEra(ns);
      const change = { kind: "resume", era, open: false } as const;
      const answer = await this.question(ns, { kind: "change", change }, as, Number.MAX_SAFE_INTEGER);
      if (!namingWhatWasKept(answer)) throw error;
      return [era, [change]];
    }
    const readLost = () => lostWrites(this, this.session.link.directory, policy, this.timeout(options));
    return [policy.era, await resumption(ns, policy, open, readLost)];
  }

  /** Writes one entry. Here and below, `ns` is an ID or a name. */
  write(
    ns: string,
    data: string | Uint8Array,
    options: WriteOptions & { invitation?: string } = {},
  ): Promise<Written> {
    only(options, ...WRITE, "invitation");
    const [action, gathered] = [dataAction(data, invitationOf(options)), parseGathered(options.id)];
    return gathered ? this.retry(ns, action, gathered, options) : this.send(ns, action, options);
  }

  private retry(
    ns: string,
    action: Action,
    gathered: GatheredId,
    options: WriteOptions,
    own = this.recent.payload(this.id(ns), gathered),
  ): Promise<Written> {
    const { key, timeoutMs } = options;
    const calls: Calls = {
      own,
      send: (action, id) => this.send(ns, action, { ...options, id }),
      ask: (action, id, expectSeq) => this.question(this.id(ns), action, { key, id, timeoutMs }, expectSeq),
      submit: (write) => this.session.writes.submitPart(write, this.timeout(options)),
      entry: async (from) => {
        const reader = await this.read(ns, { from, to: from, key: [key].flat()[0], timeoutMs });
        for await (const entry of reader) return entry;
        return undefined;
      },
      era: () => this.knownEra(this.id(ns)),
    };
    return retryGathered(calls, action, gathered);
  }

  /**
   * Writes up to 1,024 entries, of 1 MiB in all, under one ID. They take consecutive numbers, or none is saved.
   * `expectSeq` is for the first. The namespace's owners must have set `batches`.
   */
  writeBatch(
    ns: string,
    all: Iterable<string | Uint8Array>,
    options: WriteOptions & { key?: Signer } = {},
  ): Promise<Written> {
    only(options, ...WRITE);
    return this.send(ns, batchAction(all), options);
  }

  /** @internal The era that a namespace is in, by the decrees that are known now. */
  knownEra(ns: string): number {
    return this.session.link.directory.era(ns);
  }

  /** @internal A namespace's last number, which needs no right to read. */
  async size(ns: string, options: AccessOptions): Promise<number> {
    return (await this.session.queries.ask(ns, TIME, {}, this.timeout(options))).head.item.size;
  }

  /** @internal As `write`, or as `submit` of an `earlier` try, but past the outbox. */
  writeFleeting(ns: string, data: string, key: Signer, earlier?: Uint8Array): Promise<Written> {
    const [{ writes }, timeoutMs] = [this.session, this.timeout({})];
    if (earlier) return writes.submitPart(earlier, timeoutMs);
    const draft = { ...this.terms(ns, { key }), action: dataAction(data, null) };
    return writes.draft(ns, { ...draft, isFleeting: true }, timeoutMs);
  }

  /**
   * Sends an outcome's `write` again, as the same bytes. It gets its first number if it had one. A change in an app's
   * catalog is followed by the app's `sync`, if this client made that outcome or its own key signed the change.
   */
  submit(write: Uint8Array, options: { timeoutMs?: number } = {}): Promise<Written> {
    only(options, "timeoutMs");
    const { writes, parts } = this.session;
    const sender = split(write).length > 1 ? parts : writes;
    const sending = submitOwn(write, (bytes) => sender.submit(bytes, this.timeout(options)));
    const owed = this.owedSweeps.of(write, this.options.key);
    return owed ? this.swept(owed.ns, sending, owed.change, { ...options, key: owed.key }) : sending;
  }

  /**
   * As the outcome's own `receipt()`, with a proof of the entry's time. Without the right to read that entry, it proves
   * only that the entry is no later than this call. If no node answers, it proves no time.
   */
  receipt(written: Written, options: AccessOptions = {}): Promise<Uint8Array | undefined> {
    only(options, ...ACCESS);
    return datedReceipt(this.session.queries, written, this.access(options), this.timeout(options));
  }

  /**
   * Opens a pipeline of ordered writes. An invitation rides with them until one is saved.
   * Where the owners have set `batches`, one key signs, and there is no `store`, it gathers waiting writes that have no `id`.
   */
  writer(
    ns: string,
    options: Omit<WriteOptions, "id" | "expectSeq" | "era"> & { invitation?: string } = {},
  ): Writer {
    only(options, ...BASIC, "lifetimeMs", "invitation");
    const [target, { writes }] = [this.id(ns), this.session];
    const { key, lifetimeMs, timeoutMs } = options;
    const gatherer = new Gatherer(writes, {
      draft: (action, id, lane, isGathered) => {
        const draft = { ...this.terms(target, { key, id, lifetimeMs }), action, isGathered };
        return writes.draft(target, draft, this.timeout({ timeoutMs }), lane);
      },
      remember: (id, batch) => this.recent.add(target, id, batch),
      retry: (action, id) =>
        this.retry(target, action, id, { key, lifetimeMs, timeoutMs }, payloadOf(action)),
      submit: (write, lane) => writes.submit(write, this.timeout({ timeoutMs }), { lane }),
      // An outbox must hold each write from its call to its outcome, and a batch has one signer.
      ask:
        this.options.store || Array.isArray(key)
          ? undefined
          : (expectSeq) => this.question(target, dataAction("", null), { key, timeoutMs }, expectSeq),
    });
    return new Writer((action, id) => gatherer.write(action, id), invitationOf(options), gatherer);
  }

  /**
   * Makes any change of policy, such as `{kind: "set_public", public: true}` or `{kind: "close"}`.
   * A ban, withdrawal or change of recovery keys in an app's catalog is followed by the app's `sync`. If that fails,
   * the outcome is `not_yet` or `unknown` though the catalog has the change, and a repeat goes on with it.
   */
  change(ns: string, given: ChangeAt, options: WriteOptions = {}): Promise<Written> {
    return this.swept(ns, this.changeAlone(ns, given, options), plainChange(this.id(ns), given)[0], options);
  }

  private swept(
    ns: string,
    writing: Promise<Written>,
    asked: Change,
    options: WriteOptions,
  ): Promise<Written> {
    const as = { key: [this.signer(options)].flat()[0]!, timeoutMs: options.timeoutMs };
    this.calls.note(this.id(ns), asked);
    if (this.id(ns) === this.network || !mayNeedSweep(asked, as.key.public)) return writing;
    const change = structuredClone(asked);
    const call = writing.then((written) => sweepAfter(this, this.id(ns), change, as, written));
    this.holdFor(this.id(ns), call);
    return call.then((written) => this.owedSweeps.note(written, as.key));
  }

  /** @internal Has the saved changes of `ns` stay in the outbox until this sweep has an outcome. */
  holdFor(ns: string, sweep: Promise<Pick<Written, "outcome">>): void {
    this.outbox?.holdFor(ns, sweep);
  }

  /** @internal As `change`, in one namespace even if that is a catalog. */
  changeAlone(ns: string, given: ChangeAt, options: WriteOptions): Promise<Written> {
    only(options, ...WRITE);
    const [change, point] = plainChange(this.id(ns), given);
    onlyFields(change);
    options = { ...options, ...plainNumbers(this.id(ns), options, point) };
    checkPublic("keys" in change ? change.keys : "owners" in change ? change.owners.keys : []);
    const asked = structuredClone(change);
    if (isGrant(asked))
      return this.give(ns, asked, options, (options) =>
        this.send(ns, { kind: "change", change: asked }, options),
      );
    const send = (change: Change, id = options.id, reading?: Reading) =>
      this.send(ns, { kind: "change", change }, { ...options, id, reading });
    if (!setsClosing(asked)) return send(asked);
    const read = () =>
      this.wholePolicy(ns, { key: [this.signer(options)].flat()[0], timeoutMs: options.timeoutMs });
    return send(asked).then((first) =>
      moveClose(asked, first, read, (moved, reading) => send(moved, options.id ?? first.id, reading)),
    );
  }

  /**
   * Sets these fields of the policy in one entry, and leaves the others. Either all are set or none is.
   * The entry also sets a later `closeAt` if a first extension needs that to cover the last data. That time stays if
   * the extension is shortened, until it is set again.
   */
  set(ns: string, settings: Settings, options: WriteOptions = {}): Promise<Written> {
    return this.change(ns, changeFor(settings), options);
  }

  /** Gives one role or several to any number of public keys. It is `saved` once all its entries are, with the last one's number. */
  grant(
    ns: string,
    keys: string | string[],
    options: WriteOptions & { role?: Role | Role[] } = {},
  ): Promise<Written> {
    only(options, ...WRITE, "role");
    const grant = (keys: string[]) => grantOf([options.role ?? "writer"].flat(), keys);
    const all = [keys].flat();
    return this.give(ns, grant(all), options, (options) => this.inParts(ns, all, grant, options));
  }

  /** Takes roles from public keys, by default all. They can be granted again, and what they have granted stands. */
  withdraw(
    ns: string,
    keys: string | string[],
    options: WriteOptions & { role?: Role | Role[] } = {},
  ): Promise<Written> {
    only(options, ...WRITE, "role");
    return this.inParts(ns, keys, (keys) => withdrawalOf([options.role ?? ROLES].flat(), keys), options);
  }

  /** Gives up this key's own roles, where `withdrawals` is set. It is `not_entitled` if the key has none, or is an owner. */
  leave(ns: string, options: WriteOptions & { key?: Signer; role?: Role | Role[] } = {}): Promise<Written> {
    return this.withdraw(ns, this.signer(options).public, options);
  }

  /** @internal A change that follows from a policy which was just read. */
  copy(ns: string, change: Change, options: WriteOptions & Since): Promise<Written> {
    const era = change.kind === "recover" ? undefined : this.knownEra(ns);
    return this.send(ns, { kind: "change", change }, { ...options, era });
  }

  private give(
    ns: string,
    grant: Change,
    given: WriteOptions,
    send: (options: WriteOptions & Since) => Promise<Written>,
  ): Promise<Written> {
    const [options, calledAt] = [{ ...given }, performance.now()];
    const as = { key: [this.signer(options)].flat()[0], timeoutMs: options.timeoutMs };
    const timeOf = async (seq: number) => {
      for await (const { time } of await this.read(ns, { ...as, from: seq, to: seq })) return time;
      return Infinity;
    };
    const look = async (at: number) => {
      const head = await this.head(ns, as);
      // A node could name an entry that is still to come.
      const seq = Math.min(at, head.lastSeq);
      const time = await timeOf(seq).catch(longAgoIfTrimmed);
      // An expected number stays one of the caller's era.
      const { expectSeq, era = 0 } = plainNumbers(this.id(ns), options);
      return expectSeq === undefined || era === head.era ? { head, seq, time } : undefined;
    };
    const sending = send(options);
    return this.calls.giveBack(this.id(ns), grant, calledAt, sending, look, (first, era, since) =>
      send({ ...options, id: options.id ?? first.id, era, since }),
    );
  }

  /** Revokes public keys for ever. The grants that they made stand unless `grants` says otherwise. */
  revoke(
    ns: string,
    keys: string | string[],
    options: WriteOptions & { grants?: GrantsAt } = {},
  ): Promise<Written> {
    only(options, ...WRITE, "grants");
    const [grants, point] = plainGrants(this.id(ns), options.grants ?? { kind: "stand" });
    onlyFields({ kind: "revoke", keys: [], grants });
    const { era } = plainNumbers(this.id(ns), options, point);
    return this.inParts(ns, keys, (keys) => ({ kind: "revoke", keys, grants }), { ...options, era });
  }

  /** Reads one namespace or several, with no gap or repeat. Resolves once the range is fixed. Throws `ReadError`. */
  async read(ns: string | string[], options: ReadOptions = {}): Promise<Reader> {
    only(
      options,
      ...ACCESS,
      "from",
      "to",
      "follow",
      "wait",
      "resume",
      "savedAs",
      "since",
      "latestMs",
      "onError",
    );
    const { spans, access, keptIn } = await this.plan(ns, options);
    return Reader.open(this.session, spans, access, keptIn, {
      follows: options.follow === true,
      onError: options.onError,
      id: (ns) => this.id(ns),
      plan: (ns, own, wasDropped) => this.plan(ns, optionsForAdd(options, own, wasDropped)),
    });
  }

  private async plan(ns: string | string[], options: ReadOptions) {
    const {
      from = 1,
      to = Infinity,
      follow = false,
      wait = false,
      resume = "",
      savedAs,
      since,
      latestMs,
    } = options;
    const isNumber = (seq: unknown) => Number.isSafeInteger(seq) && (seq as number) >= 0;
    if (
      !(isNumber(from) || ["earliest", "last", "last-data", "next"].includes(from as string)) ||
      !(isNumber(to) || to === Infinity)
    ) {
      throw new RangeError(
        '`from` and `to` are whole numbers, and `from` may be "earliest", "last", "last-data" or "next"',
      );
    }
    checkSince(since);
    if (
      latestMs !== undefined &&
      !(typeof latestMs === "number" && latestMs >= 0 && follow && to === Infinity)
    )
      throw new RangeError("`latestMs` is a number of milliseconds, for a follow with no end");
    const { store } = this.options;
    if (savedAs !== undefined && !store) throw new TypeError("`savedAs` needs a store: connect with one");
    const keptIn = store && savedAs !== undefined ? { store, name: `cursor-${savedAs}` } : undefined;
    const kept = await keptIn?.store.get(keptIn.name);
    const given = parseCursor(resume, "the cursor");
    const places = kept ? parseCursor(new TextDecoder().decode(kept), keptIn!.name) : given;
    // A recovery's cursor is the way on from a saved one that has diverged.
    for (const [id, place] of given) if (place.era! > (places.get(id)?.era ?? -1)) places.set(id, place);
    let start: Span["from"] =
      typeof from === "number" ? { seq: Math.max(0, from - 1), root: undefined } : from;
    const isWhole = from === 0 || from === 1 || from === "earliest";
    if (latestMs !== undefined && (isWhole || from === "last")) start = "last-data";
    else if (since !== undefined && isWhole) start = "earliest";
    const spans = new Map<string, Span>();
    for (const id of [ns].flat().map((ns) => this.id(ns))) {
      const place = places.get(id);
      spans.set(id, {
        from: place ?? start,
        floor: place && !place.isAhead ? { era: place.era!, size: place.seq } : undefined,
        to,
        follow,
        wait,
        since,
        latestMs,
        timeoutMs: this.timeout(options),
      });
    }
    return { spans, access: this.access(options), keptIn };
  }

  /** Reads every namespace that an app's catalog lists, in batches. A follow takes up later ones too. */
  async readApp(app: string, options: AppOptions = {}): Promise<AppReader> {
    only(options, ...BASIC, "from", "follow", "resume", "since", "onError");
    checkSince(options.since);
    const places = parseCursor(options.resume ?? "", "the cursor");
    const from = places.size > 0 ? "earliest" : options.from;
    return this.appReader({ ns: this.id(app), isApp: true }, { ...options, from }, (reader) =>
      reader.begin(places),
    );
  }

  /** Joins a group of workers, which share what it reads. `group` is a name, or the ID of another key's group. */
  async join(group: string, options: WorkerOptions): Promise<Worker> {
    onlyForGroup(
      options,
      "follow",
      "onError",
      "leaseMs",
      "places",
      "from",
      "tries",
      "deadLetter",
      "skipTrimmed",
      "closes",
    );
    const { follow = false, leaseMs = LEASE_MS.usual, places, from = "earliest", tries = TRIES } = options;
    const { deadLetter, skipTrimmed = false, closes = false } = options;
    if (!(Number.isInteger(tries) && tries >= 1)) throw new RangeError("an entry gets at least 1 try");
    if (from !== "earliest" && from !== "next")
      throw new RangeError("a group begins with the `earliest` entries or the `next`");
    if (!(LEASE_MS.least <= leaseMs && leaseMs <= LEASE_MS.most))
      throw new RangeError("a lease is from 1 second to 1 hour, in milliseconds");
    const [log, source] = this.groupLog(group, options);
    const patience = { follow, timeoutMs: this.timeout({}) };
    const deadLetters =
      deadLetter === undefined
        ? undefined
        : new DeadLetters(this, this.id(deadLetter), log.ns, this.signer(options));
    const rules = { tries, deadLetters, skipTrimmed };
    const reader = await persist(patience, () =>
      this.appReader(source, { ...options, from: "earliest", rules }, async ({ catalog }) => {
        await deadLetters?.check(source.ns);
        await begin(log, catalog, this.looks(options), places !== undefined, from);
      }),
    );
    return new Worker(log, reader, { ...patience, leaseMs: Math.round(leaseMs), places, closes });
  }

  /** Compares a group's places with its namespaces' logs. */
  async lag(group: string, options: GroupOptions): Promise<Lag> {
    onlyForGroup(options);
    const [log, source] = this.groupLog(group, options);
    return lagOf(log, await Catalog.open(this, source, { key: options.key }), this.looks(options));
  }

  /** Moves a group to a cursor's places, as it must after a trim or a recovery has passed one. Every worker claims anew. */
  async seek(group: string, cursor: string, options: GroupOptions): Promise<void> {
    onlyForGroup(options);
    const [[log, source], places] = [this.groupLog(group, options), parseCursor(cursor, "the cursor")];
    return seek(log, await Catalog.open(this, source, { key: options.key }), this.looks(options), places);
  }

  /** The namespace's state, certified after this call began. `lastSeq` is 0 if it does not exist. */
  async head(ns: string, options: AccessOptions = {}): Promise<Head> {
    only(options, ...ACCESS);
    const query = { kind: "read", from: 1, limit: 0 } as const;
    const { head, era } = await this.session.queries.ask(
      this.id(ns),
      query,
      this.access(options),
      this.timeout(options),
    );
    return { ns: head.ns, lastSeq: head.size, root: toHex(head.root), time: head.time, era };
  }

  /** Every entry that bears on who may do what, without payloads, and proved to be all. */
  async policy(ns: string, options: AccessOptions = {}): Promise<Entry[]> {
    only(options, ...ACCESS);
    return (await this.wholePolicy(ns, options, true)).entries;
  }

  /** When the namespace closes, then each new time, and last that it has closed. Leave the loop to stop. */
  closing(ns: string, options: AccessOptions = {}): AsyncGenerator<ClosingState, void> {
    only(options, ...ACCESS);
    return watchClosing({
      session: this.session,
      ns: this.id(ns),
      access: this.access(options),
      timeoutMs: this.timeout(options),
    });
  }

  /** The app with this catalog. `create` makes a catalog, as it does any namespace. */
  app(catalog: string, options: { key?: Signer; timeoutMs?: number } = {}): App {
    only(options, ...BASIC);
    return new App(this, this.id(catalog), { key: this.signer(options), timeoutMs: options.timeoutMs });
  }

  /** Who orders a namespace and how far it goes, on the node's word. */
  async locate(
    ns: string,
    options: { timeoutMs?: number } = {},
  ): Promise<{ leader: NodeInfo | undefined; members: NodeInfo[]; lastSeq: number }> {
    only(options, "timeoutMs");
    const [id, { queries }] = [this.id(ns), this.session];
    const { leader, members, size } = await queries.ask(id, { kind: "locate" }, {}, this.timeout(options));
    return { leader: members.find(({ key }) => key === leader), members, lastSeq: size };
  }

  /** Open writes become `unknown` and stay in the outbox, so flush writers first. Open reads and later calls throw. */
  close(): void {
    this.session.close();
  }

  private groupLog(group: string, options: GroupOptions): [GroupLog, Source] {
    const { app, ns } = options as { app?: string; ns?: string };
    const source = { ns: this.id(app ?? ns!), isApp: app !== undefined };
    return [new GroupLog(this, group, source, this.signer(options)), source];
  }

  private looks(options: AccessOptions): Looks {
    return new Looks(this.session, this.access(options), this.timeout(options));
  }

  private async appReader(
    source: Source,
    options: AppOptions & { rules?: Rules },
    prepare: (reader: AppReader) => Promise<void>,
  ): Promise<AppReader> {
    const { from = "earliest", follow = false } = options;
    const onError = (error: ReadError, goesOn: boolean) => {
      // With no others to go on with, that is the end.
      if (!source.isApp && !goesOn) throw error;
      (options.onError ?? console.warn)(error);
    };
    const catalog = await Catalog.open(this, source, options);
    const reader = new AppReader(
      this.looks(options),
      { from, follow, onError, since: options.since, rules: options.rules },
      catalog,
    );
    try {
      await prepare(reader);
    } catch (error) {
      reader.close();
      throw error;
    }
    return reader;
  }

  /** @internal What a namespace's policy entries hash to now. */
  async policyHash(ns: string, options: AccessOptions): Promise<string> {
    const query = { kind: "read", from: 1, limit: 0 } as const;
    return (await this.session.queries.ask(ns, query, this.access(options), this.timeout(options))).head
      .policyHash;
  }

  /** @internal */
  async wholePolicy(ns: string, options: AccessOptions, keepsTrims = false): Promise<Policy> {
    const id = this.id(ns);
    const policy = await fetchPolicy(
      this.session.queries,
      id,
      this.access(options),
      this.timeout(options),
      keepsTrims,
    );
    if (policy.size === 0) throw new ReadError("no_namespace", id);
    return policy;
  }

  private id(ns: string): string {
    return ID.test(ns) ? ns.toLowerCase() : this.namespace(ns);
  }

  private firstPolicy(name: string, owner: string): FirstPolicy {
    return {
      network: { kind: "id", id: this.network },
      name,
      owners: { threshold: 1, keys: [owner] },
      changes: [],
    };
  }

  private signer<S extends Signer | Signer[] = Signer>(options: { key?: S }): S | Signer {
    const key = options.key ?? this.options.key;
    if (!key) throw new TypeError("writes and names of namespaces need a key: connect with one");
    return key;
  }

  private access({ key = this.options.key, token }: AccessOptions): Access {
    return { key, token: token === undefined ? undefined : parseToken(token) };
  }

  private timeout({ timeoutMs }: { timeoutMs?: number }): number {
    return timeoutMs ?? this.options.timeoutMs ?? TIMEOUT_MS;
  }

  private terms(ns: string, options: WriteOptions & Since): Omit<Draft, "action"> & { era?: number } {
    const { id, lifetimeMs = LIFETIME_MS } = options;
    const { expectSeq = null, era } = plainNumbers(ns, options);
    checkId(id);
    return {
      key: this.signer(options),
      id,
      expectSeq,
      era,
      since: options.since,
      reading: options.reading,
      lifetimeMs: id === undefined ? withinReach(lifetimeMs) : lifetimeMs,
      calledAt: this.session.clock.moment(ns),
    };
  }

  private send(ns: string, action: Action, options: WriteOptions & Since): Promise<Written> {
    const id = this.id(ns);
    const draft = { ...this.terms(id, options), action };
    const sending = this.session.writes.draft(id, draft, this.timeout(options));
    if (action.kind !== "change" || !thaws(action.change) || draft.expectSeq !== null || draft.since)
      return sending;
    return sending.then((first) => {
      const terms = namingWhatWasKept(first);
      return terms ? this.send(ns, action, { ...options, id: options.id ?? first.id, ...terms }) : first;
    });
  }

  /** @internal Sends a write that expects a number which no log reaches, past the outbox. */
  question(ns: string, action: Action, options: WriteOptions, expectSeq: number): Promise<Written> {
    const draft = { ...this.terms(ns, options), expectSeq, action, isFleeting: true };
    return this.session.writes.draft(ns, draft, this.timeout(options));
  }

  private async inParts(
    ns: string,
    keys: string | string[],
    change: (keys: string[]) => Change,
    options: WriteOptions & Since,
  ): Promise<Written> {
    const given = [keys].flat();
    checkPublic(given);
    // Repeats would take room in the policy, and make a revocation count as a flood.
    const all = [...new Set(given.map(parseKey))];
    const [changes, whole] = [[] as Change[], change([...all])];
    do changes.push(change(all.splice(0, LIMITS.keysPerChange)));
    while (all.length > 0);
    if (changes.length === 1)
      return this.swept(ns, this.send(ns, { kind: "change", change: whole }, options), whole, options);
    if (options.expectSeq !== undefined)
      throw new TypeError(
        `\`expectSeq\` is for one entry, which holds ${LIMITS.keysPerChange} keys: give fewer`,
      );
    const id = this.id(ns);
    const writing = this.session.parts.draft(id, changes, this.terms(id, options), this.timeout(options));
    return this.swept(ns, writing, whole, options);
  }
}

function checkSince(since: unknown): void {
  if (since !== undefined && !(typeof since === "number" && since >= 0))
    throw new RangeError("`since` is a time in milliseconds since the Unix epoch: use getTime() for a Date");
}

function onlyForGroup(options: GroupOptions, ...others: (keyof WorkerOptions)[]): void {
  const given: Partial<WorkerOptions> & { app?: string; ns?: string } = options;
  only(given, "app", "ns", "key", ...others);
  if ((given.app === undefined) === (given.ns === undefined))
    throw new TypeError("a group reads either `app` or `ns`: give one");
}

const invitationOf = ({ invitation }: { invitation?: string }): Invitation | null =>
  invitation === undefined ? null : parseInvitation(invitation);

/** Connects to the first of `options.urls` that answers for `options.network`. */
export const connect = (options: Options): Promise<Client> => Client.connect(options);
