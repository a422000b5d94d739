/** The one rule by which workers try again after a failure that can pass. */

import { isError, NO_ANSWER } from "../app-starts.js";
import { WriteError } from "../outcome.js";

const PAUSE_MS = { first: 100, longest: 5000 };
const PASSING = [...NO_ANSWER, "expired", "over_quota", "over_rate", "disk_full", "blocked"];

export interface Patience {
  follow: boolean;
  timeoutMs: number;
  /** Whether the worker has been told to stop. It then gets one more try. */
  isStopping?: boolean;
}

/**
 * Repeats a step, with pauses that double up to a few seconds. A follow never gives up. Otherwise the last try begins
 * as the time-out ends.
 */
export async function persist<T>(patience: Patience, step: () => Promise<T>): Promise<T> {
  let giveUpAt = patience.follow ? Infinity : performance.now() + patience.timeoutMs;
  for (let pauseMs = PAUSE_MS.first; ; pauseMs = Math.min(2 * pauseMs, PAUSE_MS.longest)) {
    try {
      return await step();
    } catch (error) {
      const canPass =
        error instanceof WriteError ? PASSING.includes(error.written.reason) : isError(error, ...NO_ANSWER);
      const leftMs = giveUpAt - performance.now();
      if (!canPass || leftMs <= 0) throw error;
      console.warn(`a worker tries again: ${(error as Error).message}`);
      await new Promise((resolve) => setTimeout(resolve, Math.min(pauseMs, leftMs)));
      if (patience.isStopping) giveUpAt = 0;
    }
  }
}
