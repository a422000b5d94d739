/**
 * The writes that an ordered writer left unsaved, for when they are submitted again.
 *
 * A write behind a name may have been kept in order only by its lane, since that name may be saved already.
 * Sent alone it could pass earlier writes, so those are saved first.
 */

import type { Signer } from "./format/write.js";
import type { Outcome, Written } from "./outcome.js";

const MISSING = { outcome: "not_yet", reason: "predecessor_missing" } as const;

export class Backlog {
  /** How many writes, from the first, are known to be saved. */
  private saved = 0;
  /** The outcome of the next one, while it is being sent. */
  private sending: Promise<Outcome> | undefined;

  /** A write has no bytes until its signer has answered. */
  constructor(private readonly writes: { signed: { bytes: Uint8Array } | undefined }[]) {}

  /**
   * Saves the first `count` writes in order, and gives nothing if it does. Otherwise it gives the outcome of the
   * write behind them. `send` must end by `giveUpAt`.
   */
  async save(
    count: number,
    giveUpAt: number,
    send: (bytes: Uint8Array) => Promise<Written>,
  ): Promise<Outcome | undefined> {
    while (this.saved < count) {
      const [{ signed }, isOwn] = [this.writes[this.saved]!, !this.sending];
      if (!signed) return MISSING;
      this.sending ??= send(signed.bytes).then((written) => {
        this.sending = undefined;
        if (written.outcome === "saved") this.saved++;
        return written;
      });
      const earlier = await this.sending;
      if (earlier.outcome === "refused" || earlier.outcome === "not_yet") return MISSING;
      // Another call's sending may have had less time.
      if (earlier.outcome === "unknown" && (isOwn || performance.now() >= giveUpAt))
        return { outcome: "unknown", reason: earlier.reason };
    }
    return undefined;
  }
}

/** A write's place in a backlog. */
export interface Turn {
  backlog: Backlog;
  at: number;
  /** What signed it, if this client did. */
  key: Signer | Signer[] | undefined;
}
