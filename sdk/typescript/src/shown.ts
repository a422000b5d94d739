/**
 * Which of a recovered namespace's numbers a client has given to its caller.
 *
 * Any other number came from elsewhere, perhaps from before the recovery. So it is signed for era 0, in which it
 * reaches no entry that a later era wrote.
 */

/** How many runs of consecutive numbers are remembered. Forgetting one only holds a write back. */
const RUNS = 256;

export class Shown {
  private readonly runs: { era: number; first: number; last: number }[] = [];

  add(era: number, first: number, last: number): void {
    const run = this.runs.findLast(
      (run) => run.era === era && run.first <= last + 1 && first <= run.last + 1,
    );
    if (run) [run.first, run.last] = [Math.min(run.first, first), Math.max(run.last, last)];
    else if (this.runs.push({ era, first, last }) > RUNS) this.runs.shift();
  }

  /** The latest era in which `seq` was shown, or else 0. */
  eraOf(seq: number): number {
    return Math.max(0, ...this.runs.map(({ era, first, last }) => (first <= seq && seq <= last ? era : 0)));
  }
}
