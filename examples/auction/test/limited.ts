import { test as unlimited, type TestContext } from "node:test";

/** A test with 90 s of its own. Node's `--test-timeout` is for a whole file. */
export function test(name: string, body: (t: TestContext) => void | Promise<void>): void {
  void unlimited(name, { timeout: 90_000 }, body);
}
