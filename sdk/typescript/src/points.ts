/**
 * How a caller names a point in a log. A recovery gives numbers again, so a number means an entry only with its era.
 *
 * That era is what the caller passes, and otherwise 0. No client works it out from what it has seen.
 */

import { decode } from "./format/codec.js";
import { type Change, type Grants, LIMITS, Write } from "./format/types.js";
import { split } from "./format/write.js";
import { saved, type Written } from "./outcome.js";
import { parseCursor } from "./reader.js";

/** A namespace's certified state. `lastSeq` is 0 if it does not exist, and `era` is 0 unless it was recovered. */
export interface Head {
  ns: string;
  lastSeq: number;
  root: string;
  time: number;
  era: number;
}

/**
 * A number, `"NUMBER@ERA"`, a cursor, a saved write or a head. A trim drops what lies before it, an expected write
 * comes directly after it, and the grants after it fall. A number stands for itself in each case.
 */
export type Point = number | string | Written | Head;

/** As `Grants`, with any point for its number. */
export type GrantsAt = Grants | { kind: "fall_after"; seq: Point };

/** As `Change`, with any point for its number. */
export type ChangeAt =
  Change | { kind: "trim"; floor: Point } | { kind: "revoke"; keys: string[]; grants: GrantsAt };

export interface Numbers {
  /** The write takes this number, or comes directly after this cursor, saved write or head, or is not saved. */
  expectSeq?: Point;
  /** The era that a deletion or a plain number means, or any point that carries it. The default is 0. */
  era?: Point;
}

interface Located {
  kind: "number" | "entry" | "after";
  seq: number;
  /** A batch's first number. `seq` is then its last. */
  first?: number;
  era: number | undefined;
}

function locate(ns: string, point: Point): Located {
  const elsewhere = () =>
    new RangeError(`the cursor, write or head is not of namespace ${ns}: give one that is`);
  if (typeof point === "number") return { kind: "number", seq: point, era: undefined };
  if (typeof point === "string" && point.includes(":")) {
    const place = parseCursor(point, "the cursor").get(ns);
    if (!place) throw elsewhere();
    return { kind: "after", seq: place.seq, era: place.era ?? 0 };
  }
  const parts = typeof point === "string" && /^(\d{1,15})(?:@(\d+))?$/.exec(point);
  if (parts) return { kind: "number", seq: Number(parts[1]), era: parts[2] ? Number(parts[2]) : undefined };
  if (typeof point === "object" && "outcome" in point) {
    const seq = saved(point);
    if (!point.write || decode(Write, split(point.write)[0]!).ns !== ns) throw elsewhere();
    const last = (point.outcome === "saved" && point.lastSeq) || seq;
    return { kind: "entry", seq: last, first: seq, era: ("era" in point && point.era) || 0 };
  }
  if (typeof point !== "object" || !("lastSeq" in point))
    throw new TypeError('give a whole number, "NUMBER@ERA", a cursor, a saved write or a head');
  if (point.ns !== ns) throw elsewhere();
  return { kind: "after", seq: point.lastSeq, era: point.era ?? 0 };
}

/** The expected number of a write whose action names `other`, and the one era of all its numbers, if any is given. */
export function plainNumbers(
  ns: string,
  given: Numbers,
  other?: Located,
): { expectSeq: number | undefined; era: number | undefined } {
  const [expected, usual] = [given.expectSeq, given.era].map((one) =>
    one === undefined || one === null ? undefined : locate(ns, one),
  );
  const fallback = usual && (usual.era ?? usual.seq);
  const named = [expected, other].flatMap((one) => (one ? (one.era ?? fallback ?? 0) : []));
  const [era, second] = new Set(fallback === undefined ? named : [fallback, ...named]);
  if (second !== undefined)
    throw new RangeError(
      `one write cannot name both era ${era} and era ${second}: give all its numbers with the same era`,
    );
  if (era !== undefined && !(Number.isInteger(era) && era >= 0 && era <= LIMITS.era))
    throw new RangeError(`an era is a whole number from 0 to ${LIMITS.era}`);
  return { expectSeq: expected && expected.seq + Number(expected.kind !== "number"), era };
}

/** The grants with a plain number, and the point that it came from. */
export function plainGrants(ns: string, grants: GrantsAt): [Grants, Located?] {
  if (grants.kind !== "fall_after") return [{ ...grants }];
  const point = locate(ns, grants.seq);
  return [{ ...grants, seq: point.seq }, point];
}

/** The change with a plain number, and the point that it came from. */
export function plainChange(ns: string, change: ChangeAt): [Change, Located?] {
  if (change.kind === "trim") {
    const point = locate(ns, change.floor);
    return [{ ...change, floor: (point.first ?? point.seq) + Number(point.kind === "after") }, point];
  }
  if (change.kind !== "revoke") return [change];
  const [grants, point] = plainGrants(ns, change.grants);
  return [{ ...change, grants }, point];
}
