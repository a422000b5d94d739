/** When a namespace closes, worked out from its entries as its committee does. */

import type { Entry } from "./page.js";
import type { Settings } from "./settings.js";

/** Give it a namespace's entries in order. Data that later data follows may be left out. */
export class Closing {
  #settings: Settings = {};
  /** The time of the first `close` or `delete`. */
  #endedAt = Infinity;
  /** Data from before the first extension was set does not count. */
  #heedsData = false;
  #lastData = -Infinity;

  see(entry: Pick<Entry, "kind" | "time" | "settings">): void {
    const { kind } = entry;
    if (kind === "data") {
      if (this.#heedsData) this.#lastData = entry.time;
      return;
    }
    Object.assign(this.#settings, entry.settings);
    this.#heedsData ||= Boolean(this.#settings.extendMs);
    if (kind === "close" || kind === "delete") this.#endedAt = Math.min(this.#endedAt, entry.time);
  }

  /** Whether the times of data entries count from here on. */
  get heedsData(): boolean {
    return this.#heedsData;
  }

  /** The closing time, unless more data extends it. */
  get closesAt(): number | null {
    const { closeAt, extendMs, closeBy } = this.#settings;
    const extended = Math.max(closeAt ?? Infinity, extendMs ? this.#lastData + extendMs : 0);
    const time = Math.min(extended, closeBy ?? Infinity, this.#endedAt);
    return time < Infinity ? time : null;
  }

  /** Whether data stamped `time` comes too late. */
  isClosed(time: number): boolean {
    return this.#endedAt < Infinity || time >= (this.closesAt ?? Infinity);
  }
}
