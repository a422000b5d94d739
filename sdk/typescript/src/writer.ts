/** Pipelined writes that land in the order in which they were made. */

import type { Invitation } from "./format/types.js";
import type { Written } from "./outcome.js";

/** `ready` waits while this many writes, or bytes of payload, are open. */
const WINDOW_WRITES = 4096;
const WINDOW_BYTES = 16 << 20;

/** The log gets a prefix of a writer's writes: once one is not saved, no later one is. */
export class Writer {
  private readonly open = new Set<Promise<Written>>();
  private openBytes = 0;
  private waiting: (() => void)[] = [];
  private last: Promise<Written> | undefined;

  /** @internal */
  constructor(
    private readonly send: (data: string | Uint8Array, invitation: Invitation | null) => Promise<Written>,
    private invitation: Invitation | null,
  ) {}

  /** Starts a write at once. There is no need to await it before the next. */
  write(data: string | Uint8Array): Promise<Written> {
    const { length } = data;
    const pending = (this.last = this.send(data, this.invitation));
    this.open.add(pending);
    this.openBytes += length;
    const close = (written?: Written) => {
      if (written?.outcome === "saved") this.invitation = null;
      this.open.delete(pending);
      this.openBytes -= length;
      if (this.hasRoom) for (const wake of this.waiting.splice(0)) wake();
    };
    pending.then(close, () => close());
    return pending;
  }

  /** Resolves when there is room for another write. Await it before each, to bound memory. */
  ready(): Promise<void> {
    return this.hasRoom ? Promise.resolve() : new Promise((resolve) => this.waiting.push(resolve));
  }

  /** Waits for every write so far, and gives the last one's outcome. If that is `saved`, all are. */
  async flush(): Promise<Written | undefined> {
    const { last } = this;
    await Promise.all(this.open);
    return last;
  }

  private get hasRoom(): boolean {
    return this.open.size < WINDOW_WRITES && this.openBytes < WINDOW_BYTES;
  }
}
