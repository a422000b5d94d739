/** For which era a namespace's numbers are signed: that in which this client last saw it. */

import { settledBy } from "./clock.js";
import { PRESENT_ERA, type Queries } from "./queries.js";
import type { View } from "./view.js";

/** The longest that a draft waits to hear its era. */
const ERA_WITHIN_MS = 10_000;

export class SigningEras {
  private readonly asking = new Map<string, Promise<unknown>>();

  constructor(
    private readonly queries: Queries,
    private readonly view: View,
  ) {}

  /** If no answer comes, it is the latest that is known. An era that is too old only holds a write back. */
  of(ns: string, timeoutMs: number, isTakeover = false): number | Promise<number> {
    // A takeover is for the present era, which its signers may have no right to read.
    const seen = isTakeover ? undefined : this.view.era(ns);
    if (seen !== undefined && !this.asking.has(ns)) return seen;
    const known = () => this.queries.link.directory.era(ns);
    return settledBy(this.ask(ns), performance.now() + timeoutMs / 2).then(known);
  }

  /** Asks for the decree that the namespace is under, which a node answers with no committee. It never fails. */
  ask(ns: string): Promise<unknown> {
    const question = {
      ns,
      query: { kind: "decree", era: PRESENT_ERA },
      access: {},
      timeoutMs: ERA_WITHIN_MS,
    } as const;
    const asking =
      this.asking.get(ns) ??
      new Promise((end) =>
        this.queries.start({ ...question, endsAtDecree: true, answer: end, fail: end }),
      ).then(() => {
        this.view.raise(ns, { era: this.queries.link.directory.era(ns), size: 0 });
        this.asking.delete(ns);
      });
    this.asking.set(ns, asking);
    return asking;
  }
}
