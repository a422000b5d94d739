/**
 * The writes that an ordered writer left unsaved, for when they are submitted again.
 *
 * A write behind a repeated name can land only as its spare, which may be sent once all earlier writes are saved.
 * So it goes through a lane again, behind them.
 */

import type { Signer } from "./format/write.js";
import type { Lane, OpenWrite } from "./lane.js";
import type { Written } from "./outcome.js";

const MISSING = { outcome: "not_yet", reason: "predecessor_missing" } as const;

export class Backlog {
  /** How many writes, from the first, are known to be saved. */
  private saved = 0;
  /** The latest sending, with the outcomes of the writes from `from` on. Calls that overlap share it. */
  private run: { lane: Lane; from: number; outcomes: Promise<Written>[] } | undefined;

  constructor(
    private readonly writes: Pick<OpenWrite, "signed" | "spare">[],
    private readonly newLane: () => Lane,
  ) {}

  /** Sends the write `at`, behind all earlier ones that are not known to be saved. `send` must end by `giveUpAt`. */
  async send(
    at: number,
    giveUpAt: number,
    send: (bytes: Uint8Array, left: Pick<OpenWrite, "lane" | "spare">, isAsked: boolean) => Promise<Written>,
  ): Promise<Written> {
    if (at < this.saved) return send(this.writes[at]!.signed!.bytes, { lane: this.newLane() }, true);
    const isOwn = !this.run || this.run.lane.broken !== undefined;
    if (isOwn) this.run = { lane: this.newLane(), from: this.saved, outcomes: [] };
    const { lane, from, outcomes } = this.run!;
    for (let next = from + outcomes.length; next <= at; next++) {
      // A write has no bytes until its signer has answered.
      const { signed, spare } = this.writes[next]!;
      if (!signed) return MISSING;
      const sending = send(signed.bytes, { lane, spare }, next === at);
      const count = (written: Written) => {
        if (written.outcome === "saved" && this.saved === next) this.saved++;
      };
      sending.then(count, () => undefined);
      outcomes.push(sending);
    }
    const written = await outcomes[at - from]!;
    // Another call's sending may have had less time.
    const mayRetry = written.outcome === "unknown" && !isOwn && lane.broken && performance.now() < giveUpAt;
    return mayRetry ? this.send(at, giveUpAt, send) : written;
  }
}

/** A write's place in a backlog. */
export interface Turn {
  backlog: Backlog;
  at: number;
  /** What signed it, if this client did. */
  key: Signer | Signer[] | undefined;
}
