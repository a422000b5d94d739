// `connect({timeoutMs})` with Infinity, or with 30 days, must wait at least as long as the default does. --control gives 30 s.
import { finish, network, phoneLink, sdk } from "../kits/userlib.mjs";

const net = await network();
const link = await phoneLink(net.urls[0], 20);
const failed = [];
for (const timeoutMs of process.argv.includes("--control") ? [30_000] : [Infinity, 30 * 86_400_000]) {
  const start = performance.now();
  try {
    (await sdk.connect({ urls: link.url, network: net.id, timeoutMs })).close();
  } catch (error) {
    if (!(error instanceof RangeError || error instanceof TypeError)) failed.push(`${timeoutMs}: "${error.message}" after ${Math.round(performance.now() - start)} ms`);
  }
}
finish(failed.length > 0, `connect to a healthy node 20 ms away failed with timeoutMs ${failed.join("; ") || "never"}`);
