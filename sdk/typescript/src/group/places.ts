/** Holding a group's places against its namespaces: its beginning, the lag, and seeks. */

import type { Catalog } from "../app-catalog.js";
import { beganId } from "../app-notes.js";
import { bare, isError, lookAtEach, type Looks, markAt } from "../app-starts.js";
import { type Place, printPlace } from "../feed.js";
import { toHex } from "../format/hash.js";
import { ReadError, saved } from "../outcome.js";
import { type Claim, inRecords } from "./ledger.js";
import type { GroupLog } from "./log.js";
import { goingOn } from "./memos.js";

/** How far a group is behind. */
export interface Lag {
  /** The namespace that holds the group's claims and places. */
  group: string;
  /** The entries that the group has yet to commit, with those behind a place that a trim or a recovery has passed. */
  total: number;
  /** The same for each namespace that has any, or why the group cannot go on there. */
  behind: Map<string, number | ReadError>;
  /** The workers whose leases run, by their IDs. */
  workers: Map<string, Claim>;
}

/** A new group stores where it starts in each namespace. It is safe to repeat, also if an earlier try's writes land. */
export async function begin(
  log: GroupLog,
  catalog: Catalog,
  looks: Looks,
  hasOwnPlaces: boolean,
  from: "earliest" | "next",
): Promise<void> {
  await log.create();
  await log.read();
  const { places } = log.ledger;
  if (places.has(catalog.ns)) return;
  const [lacking, mark] = [catalog.listed.filter((ns) => !places.has(ns)), catalog.nextMark(undefined)];
  const copies = [...places].filter(([ns]) => !catalog.isNote(ns, log.ledger.place(ns)!));
  const unlisted = copies.filter(([ns]) => hasOwnPlaces && !catalog.lists(ns)).map(([, copy]) => copy);
  for (const forget of inRecords(unlisted))
    if (forget.length > 0) saved(await log.write({ op: "begin", places: [], sizes: {}, forget }));
  const hasRun = copies.some(([ns]) => log.ledger.place(ns)!.root !== undefined);
  const notes = catalog.notes.map(([ns, place]) => ({ ns, place, older: 0 }));
  const found = await looks.starts(from, lacking, catalog.time, hasRun);
  // A start that is yet to be found has no record.
  for (const { ns, asOf } of found) if (asOf) throw new ReadError("timeout", ns);
  const starts = [...notes, ...found];
  if (from === "next") starts.push({ ns: beganId(), place: markAt(catalog.time), older: 0 });
  if (mark) starts.push({ ns: catalog.ns, place: mark, older: 0 });
  // The source's place says that the group has begun.
  starts.sort((a, b) => Number(a.ns === catalog.ns) - Number(b.ns === catalog.ns));
  for (const some of inRecords(starts)) {
    const sizes = some.flatMap(({ ns, place, older }) => (older > place.seq ? [[ns, older] as const] : []));
    const places = some.map(({ ns, place }) => printPlace(ns, place));
    saved(await log.write({ op: "begin", places, sizes: Object.fromEntries(sizes) }));
  }
}

export async function lagOf(log: GroupLog, catalog: Catalog, looks: Looks): Promise<Lag> {
  await log.read();
  const { ledger } = log;
  const lag: Lag = { group: log.ns, total: 0, behind: new Map(), workers: new Map() };
  for (const [worker, { fence, shares, until }] of ledger.workers)
    if (until > log.time) lag.workers.set(worker, { fence, shares });
  catalog.listers.recall(ledger.allPlaces());
  const placed = [...ledger.places.keys()].filter((ns) => catalog.covers(ns, ledger.place(ns)!));
  await lookAtEach(new Set([...catalog.listed, ...placed]), async (ns) => {
    const place = ledger.place(ns) ?? bare(0);
    const hasStart = ledger.places.has(ns) || ledger.places.has(catalog.ns);
    const older = hasStart ? (ledger.older.get(ns) ?? 0) : Infinity;
    let [seq, size] = [place.seq, 0];
    try {
      await catalog.listers.admit(looks, ns, place, catalog.lists(ns));
      const { head } = await looks.page(ns);
      size = head.size;
      await looks.checkNotRewound(ns, place, ledger.doubted);
      if (place.root !== toHex(head.root)) await looks.check(ns, place);
    } catch (error) {
      if (!(error instanceof ReadError)) throw error;
      if (catalog.hasLeft(error) || error.code === "no_namespace") return;
      if (error.code === "trimmed" && error.floor! - 1 <= older) seq = error.floor! - 1;
      else lag.behind.set(ns, error);
      seq = error.recovery?.kept ?? seq;
    }
    if (size > seq && !lag.behind.has(ns)) lag.behind.set(ns, size - seq);
    lag.total += Math.max(0, size - seq);
  });
  const loss = catalog.loss(ledger.place(catalog.ns));
  if (loss) lag.behind.set(catalog.ns, loss);
  return lag;
}

/** Nothing moves unless the group can go on from each place. A number without an era is one of era 0. */
export async function seek(
  log: GroupLog,
  catalog: Catalog,
  looks: Looks,
  given: Map<string, Place>,
): Promise<void> {
  const checked = await lookAtEach(given, async ([ns, place]) => {
    const refusal = (why: string) => new RangeError(`cannot move the group in namespace ${ns}: ${why}`);
    let known = 0;
    try {
      const { head, era } = await looks.page(ns);
      known = era;
      if (place.seq > head.size) throw refusal(`its log ends at entry ${head.size}`);
      if (place.era! > era) throw refusal(`it is in era ${era}, and has had no era ${place.era}`);
      if (place.isAhead) place = bare(place.seq, place.era);
      const next = head.size > 0 ? await looks.check(ns, place) : undefined;
      const why = next && (await looks.whyNotFrom(next));
      if (why) throw refusal(why);
      return [printPlace(ns, { ...place, era })];
    } catch (error) {
      if (error instanceof ReadError && catalog.hasLeft(error)) return [];
      const present = (seq: number) => printPlace(ns, bare(seq, known));
      if (isError(error, "trimmed")) throw refusal(`it is trimmed up to ${present(error.floor! - 1)}`);
      const cure = place.root ? "" : `. If the number is of the present log, give ${present(place.seq)}`;
      throw isError(error, "diverged") ? refusal(error.message + cure) : error;
    }
  });
  await log.create();
  await log.read();
  for (const ns of given.keys())
    if (ns !== catalog.ns && !catalog.lists(ns) && !log.ledger.places.has(ns))
      throw new RangeError(`cannot move the group in namespace ${ns}: the group does not read it`);
  if (log.ledger.hasOwnPlaces)
    throw new TypeError(
      "this group's workers keep their own places: change them there, and start the workers again",
    );
  const notes = [...given.keys()].flatMap((ns) => goingOn(log.ledger, ns)?.[1] ?? []);
  for (const places of inRecords([...notes, ...checked.flat()]))
    saved(await log.write({ op: "seek", places }));
}
