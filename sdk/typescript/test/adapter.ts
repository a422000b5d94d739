/** The TypeScript client behind the line protocol of conformance/README.md. */

import { createInterface } from "node:readline";
import { connect, type Entry, invite, Key, ReadError, type Reader, type ReadOptions, token } from "keelway";
import { WriteError } from "keelway";
import type { AppBatch, Claim, Notice, Point, Role, Settings, Worker, Writer, Written } from "keelway";

interface Call extends Pick<ReadOptions, "to" | "follow" | "resume" | "token" | "since"> {
  op: string;
  seed?: string;
  key: Key;
  ns: string;
  name: string;
  grants_fall?: boolean;
  data: string & string[];
  id?: string;
  ids?: string[];
  expect_seq?: number;
  invitation?: string;
  keys: string[];
  roles?: Role[];
  settings: Record<string, unknown>;
  guest: string;
  expires: number;
  time: number;
  start?: ReadOptions["from"];
  count: number;
  accept_era?: number;
  open: boolean;
  group: string;
  lease_ms?: number;
  places?: string[];
  latest_ms?: number;
  tries?: number;
  dead_letter?: string;
  skip_trimmed?: boolean;
  closes?: boolean;
  reject?: string;
  what: string;
  point: number | string;
  era?: number | string;
}

const READ_ERRORS: Partial<Record<ReadError["code"], string>> = {
  token_expired: "not_reader",
  diverged: "proof_failed",
  broken_promise: "proof_failed",
  busy: "timeout",
  unavailable: "timeout",
};

const hex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");

async function outcome(pending: Promise<Written>) {
  const written = await pending;
  return written.outcome === "saved"
    ? {
        outcome: "saved",
        seq: written.seq,
        last_seq: written.lastSeq,
        id: written.id,
        receipt: written.receipt ? hex(written.receipt()) : null,
      }
    : { outcome: written.outcome, reason: written.reason, id: written.id ?? null };
}

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const first = JSON.parse((await lines.next()).value as string) as {
  urls: string[];
  network: string;
  timeout_ms: number;
  tickets: string[];
  stay: boolean;
};
const { timeout_ms: timeoutMs, ...given } = first;
const client = await connect({ ...given, timeoutMs });
const watches = new Map<string, ReturnType<typeof client.closing>>();
const readers = new Map<string, { reader: Reader; entries: AsyncIterator<Entry> }>();
const pending: Promise<Written>[] = [];
let kept: Point;
let writer: Writer | undefined;
let batches: AsyncIterator<AppBatch & { claim?: Claim; notices?: Notice[] }>;
let worker: Worker;
const held: string[] = [];
const failed: string[] = [];
const onError = ({ ns, code, at }: ReadError) =>
  void (code === "held" ? held.push(`${ns}:${at}`) : failed.push(ns));

const ops: Record<string, (call: Call) => unknown> = {
  url: () => ({ url: client.url ?? null }),
  async create({ name, key, accept_era }: Call) {
    try {
      return { ns: await client.create(name, { key, acceptEra: accept_era }) };
    } catch (error) {
      if (error instanceof RangeError) return { error: "invalid" };
      if (error instanceof WriteError) return outcome(Promise.resolve(error.written));
      throw error;
    }
  },
  async resume({ ns, key, open }: Call) {
    const written = await client.resume(ns, { key, open });
    return written ? outcome(Promise.resolve(written)) : {};
  },
  write: ({ ns, data, key, id, expect_seq: expectSeq, era, invitation }: Call) =>
    outcome(client.write(ns, Buffer.from(data, "hex"), { key, id, expectSeq, era, invitation })),
  batch: ({ ns, data, key, id, expect_seq: expectSeq }: Call) =>
    outcome(
      client.writeBatch(
        ns,
        (data as string[]).map((payload) => Buffer.from(payload, "hex")),
        { key, id, expectSeq },
      ),
    ),
  grant: ({ ns, keys, key, id, roles }: Call) => outcome(client.grant(ns, keys, { key, id, role: roles })),
  set({ ns, settings, key, id }: Call) {
    const camel = (name: string) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
    const fields: Settings = Object.fromEntries(
      Object.entries(settings).map(([name, value]) => [camel(name), value]),
    );
    return outcome(client.set(ns, fields, { key, id }));
  },
  withdraw: ({ ns, keys, key, id, roles }: Call) =>
    outcome(client.withdraw(ns, keys, { key, id, role: roles })),
  give_up: ({ ns, key }: Call) => outcome(client.leave(ns, { key })),
  revoke: ({ ns, keys, key, id }: Call) => outcome(client.revoke(ns, keys, { key, id })),
  close_at: ({ ns, time, key, id }: Call) =>
    outcome(client.change(ns, { kind: "close_at", time }, { key, id })),
  close: ({ ns, key }: Call) => outcome(client.change(ns, { kind: "close" }, { key })),
  async keep({ ns, key, what }: Call) {
    const written = await client.writeBatch(ns, what === "batch" ? ["kept", "too"] : ["kept"], { key });
    kept = what !== "head" ? written : await client.head(ns, { key });
    return {};
  },
  async at({ ns, key, what, keys, ...given }: Call) {
    const point = given.point === "kept" ? kept : given.point;
    const options = { key, era: given.era === "kept" ? kept : given.era };
    const calls: Record<string, () => Promise<Written>> = {
      write: () => client.write(ns, "next", { ...options, expectSeq: point }),
      revoke: () => client.revoke(ns, keys, { ...options, grants: { kind: "fall_after", seq: point } }),
      trim: () => client.change(ns, { kind: "trim", floor: point }, options),
      delete: () => client.change(ns, { kind: "delete" }, { key, era: point }),
    };
    try {
      return await outcome(calls[what]!());
    } catch (error) {
      if (error instanceof RangeError) return { error: "invalid" };
      throw error;
    }
  },
  invite: async ({ key, ns, guest, expires }: Call) => ({
    text: await invite(key, ns, guest, { expires, mayRead: true }),
  }),
  token: async ({ key, ns, expires }: Call) => ({ text: await token(key, ns, expires) }),
  append({ ns, key, data, ids }: Call) {
    writer ??= client.writer(ns, { key });
    for (const [at, payload] of (data as string[]).entries())
      pending.push(writer.write(Buffer.from(payload, "hex"), { id: ids?.[at] }));
    return {};
  },
  async flush() {
    writer = undefined;
    const all = await Promise.all(pending.splice(0));
    return {
      seqs: all.map((written) => (written.outcome === "saved" ? written.seq : null)),
      ids: all.map(({ id }) => id ?? null),
    };
  },
  policy: async ({ ns, key }: Call) => ({
    kinds: (await client.policy(ns, { key })).map(({ kind }) => kind),
  }),
  async watch({ ns, key }: Call) {
    if (!watches.has(ns)) watches.set(ns, client.closing(ns, { key }));
    return { closed: (await watches.get(ns)!.next()).value!.closed };
  },
  async open({ ns, key, token, start: from, to, follow, resume, since, latest_ms: latestMs }: Call) {
    const reader = await client.read(ns, { key, token, from, to, follow, resume, since, latestMs });
    readers.set(ns, { reader, entries: reader[Symbol.asyncIterator]() });
    return {};
  },
  async dated_write({ ns, data, key }: Call) {
    const written = await client.write(ns, Buffer.from(data, "hex"), { key });
    return { receipt: hex((await client.receipt(written, { key }))!) };
  },
  async in_app({ ns, key, what, name, keys, roles, grants_fall, guest, expires }: Call) {
    const app = client.app(ns, { key });
    try {
      if (what === "create") return { ns: await app.create(name) };
      if (what === "invite") return { text: await app.invite(guest, { expires }) };
      if (what === "grant") await app.grant(keys, { role: roles });
      else if (what === "revoke") await app.revoke(keys, { grants: grants_fall ? "fall" : "stand" });
      else if (what === "withdraw") await app.withdraw(keys, { role: roles });
      else if (what === "sync") await app.sync();
      else await app[what as "rotate" | "recover"](keys);
      return {};
    } catch (error) {
      if (!(error instanceof WriteError)) throw error;
      return { outcome: error.written.outcome, reason: error.written.reason, id: null, ns: error.ns };
    }
  },
  async read_app({ ns, key, follow, resume, start, since }: Call) {
    const reader = await client.readApp(ns, {
      key,
      follow,
      resume,
      since,
      from: start as "last" | "next",
      onError,
    });
    batches = reader[Symbol.asyncIterator]();
    return { cursor: reader.cursor() };
  },
  async join({ ns: app, group, key, follow, lease_ms: leaseMs, places, ...more }: Call) {
    worker = await client.join(group, {
      from: more.start as "next" | undefined,
      tries: more.tries,
      deadLetter: more.dead_letter,
      skipTrimmed: more.skip_trimmed,
      closes: more.closes,
      app,
      key,
      follow,
      leaseMs,
      onError,
      places: places && (() => places),
    });
    batches = worker[Symbol.asyncIterator]();
    return {};
  },
  async batches({ count, reject }: Call) {
    const [entries, cursors] = [[] as string[], new Map<string, string>()];
    let claim;
    const notices: Notice[] = [];
    for (let next; entries.length + notices.length < count && !(next = await batches.next()).done;) {
      const told = next.value.notices ?? [];
      const words = [...next.value.entries.map(({ text }) => text), ...told.map(({ kind }) => kind)];
      if (reject && words.some((word) => word.startsWith(reject))) {
        worker.reject("it is bad");
        continue;
      }
      notices.push(...told);
      entries.push(...next.value.entries.map(({ ns, seq }) => `${ns}:${seq}`));
      for (const [ns, cursor] of next.value.cursors) cursors.set(ns, cursor);
      claim = next.value.claim;
    }
    return {
      entries,
      cursors: [...cursors.values()],
      claim,
      failed: failed.splice(0),
      notices,
      held: held.splice(0),
    };
  },
  leave: async () => (await batches.return!(), {}),
  async lag({ ns: app, group, key }: Call) {
    const { total, behind } = await client.lag(group, { app, key });
    const failed = [...behind.keys()].filter((ns) => behind.get(ns) instanceof Error);
    return { lag: total, failed: failed.length > 0 ? failed : undefined };
  },
  async seek({ ns: app, group, key, places }: Call) {
    try {
      await client.seek(group, places!.join("\n"), { app, key });
      return {};
    } catch (error) {
      if (error instanceof RangeError || error instanceof TypeError) return { error: "refused" };
      throw error;
    }
  },
  async take({ ns, count }: Call) {
    const { reader, entries } = readers.get(ns)!;
    const taken = [];
    for (let next; taken.length < count && !(next = await entries.next()).done;) {
      const { seq, time, kind, signer, data, batch } = next.value;
      taken.push({ seq, time, kind, signer, data: hex(data), batch });
    }
    return { entries: taken, cursor: reader.cursor(), skipped: reader.skipped };
  },
};

console.log("{}");
for await (const line of lines) {
  const call = JSON.parse(line) as Call;
  if (call.seed) call.key = await Key.fromSeed(call.seed);
  try {
    console.log(JSON.stringify(await ops[call.op]!(call)));
  } catch (error) {
    if (!(error instanceof ReadError)) throw error;
    const { code, at, recovery } = error;
    const answer = recovery
      ? { error: code, at, era: recovery.decree.era, kept: recovery.kept, cursor: recovery.cursor }
      : { error: READ_ERRORS[code] ?? code };
    console.log(JSON.stringify(answer));
  }
}
client.close();
