/**
 * Which of a namespace's numbers a client has given to its caller in each era, and so which era a bare one means.
 *
 * Any other number came from elsewhere, perhaps from before a recovery. So it is signed for era 0, in which it
 * reaches no entry that a later era wrote. One that was given in two eras drops no unread entry of the later.
 */

import type { Body } from "./format/types.js";
import { numbersOf } from "./format/write.js";

/** How many runs of consecutive numbers are remembered, beside the highest of each era and sight. */
const RUNS = 256;

/** How the caller came by a number. */
export type Sight =
  /** It was the log's end, or a read has gone on from there. */
  | "head"
  | "receipt"
  /** It is also a receipt, of the caller's own `resume`. */
  | "resume"
  /** A read gave it. If that is all, the read began at a number that may be another era's. */
  | "entry"
  /** That read had missed no earlier entry. */
  | "whole"
  /** Such a read has reached the log's end. */
  | "end";

interface Run {
  era: number;
  sight: Sight;
  first: number;
  last: number;
}

const highest = (runs: Run[]): number => Math.max(-1, ...runs.map(({ last }) => last));

export class Shown {
  /** The most recently extended is last. No two of one era and sight touch. */
  private all: Run[] = [];

  add(sight: Sight, era: number, first: number, last: number): void {
    // Of these, only the highest matters.
    const added = { era, sight, first: era === 0 || sight === "end" ? 0 : first, last };
    this.all = this.all.filter((run) => {
      if (run.era !== era || run.sight !== sight || added.last + 1 < run.first || run.last + 1 < added.first)
        return true;
      [added.first, added.last] = [Math.min(added.first, run.first), Math.max(added.last, run.last)];
      return false;
    });
    if (this.all.push(added) <= RUNS) return;
    const oldest = this.all.findIndex((run) => run.last < highest(this.runs(run.sight, run.era)));
    if (oldest >= 0) this.all.splice(oldest, 1);
  }

  /** The era, up to `latest`, for which a write's bare numbers are signed. */
  eraFor({ action, expectSeq }: Pick<Body, "action" | "expectSeq">, latest: number): number {
    const kind = action.kind === "change" ? action.change.kind : undefined;
    const dropped = numbersOf({ action, expectSeq: null });
    const eras = dropped.map((last) => this.eraToDrop(last, kind === "trim" ? last + 1 : last));
    if (kind === "delete") eras.push(this.eraToDelete() ?? latest);
    if (expectSeq !== null && expectSeq > 1) {
      const given = this.all.filter(({ first, last }) => first < expectSeq && expectSeq <= last + 1);
      eras.push(Math.max(0, ...given.map(({ era }) => era)));
    }
    return Math.min(latest, ...eras);
  }

  /** Whether `seq` was given in a way that owes nothing to an earlier era's numbers. */
  isFresh(era: number, seq: number): boolean {
    return this.isReadUpTo(era, seq) || !!(this.run("head", era, seq) ?? this.run("receipt", era, seq));
  }

  /** The era of the entries up to `last`. The caller may have worked that out from `named`. */
  private eraToDrop(last: number, named: number): number {
    const isMeant = (era: number) => {
      const rivals = this.all.filter((run) => run.era < era && last <= run.last);
      const isNamed =
        !!this.run("receipt", era, named) || this.runs("head", era).some((run) => run.last === named);
      const isFresh = this.isFresh(era, last) || (isNamed && !this.run("entry", era, last));
      const hasAsked = !!this.run("head", era, last);
      const isClear =
        rivals.length === 0 ||
        (this.isOwnUpTo(era, last) && (hasAsked || rivals.every(({ sight }) => sight !== "entry")));
      return this.isReadUpTo(era, last) || (isClear && isFresh);
    };
    return this.eras().findLast(isMeant) ?? 0;
  }

  /** A reader deletes what it has read. It is undefined if the caller has read nothing. */
  private eraToDelete(): number | undefined {
    let [meant, read] = [0, -1];
    for (const era of this.eras()) {
      const last = highest(this.runs("entry", era));
      const hasCaughtUp =
        read < 0 ? this.isFresh(era, last) : this.runs("end", era).length > 0 || this.isReadUpTo(era, read);
      if (hasCaughtUp || this.isOwnUpTo(era, highest(this.all.filter((run) => run.era === era)))) meant = era;
      read = Math.max(read, last);
    }
    return read < 0 ? undefined : meant;
  }

  /** Whether reads have given every entry that `era` wrote, up to `seq`. */
  private isReadUpTo(era: number, seq: number): boolean {
    const read = this.run("entry", era, seq);
    return !!read && this.runs("whole", era).some(({ first, last }) => first <= seq && read.first <= last);
  }

  /** Whether the caller has itself resumed the namespace, and written all from there up to `seq`. */
  private isOwnUpTo(era: number, seq: number): boolean {
    const own = this.run("receipt", era, seq);
    return !!own && this.runs("resume", era).some(({ first }) => own.first <= first && first <= seq);
  }

  private eras(): number[] {
    return [...new Set(this.all.map(({ era }) => era))].sort((a, b) => a - b);
  }

  private runs(sight: Sight, era: number): Run[] {
    return this.all.filter((run) => run.era === era && run.sight === sight);
  }

  private run(sight: Sight, era: number, seq: number): Run | undefined {
    return this.runs(sight, era).find(({ first, last }) => first <= seq && seq <= last);
  }
}
