// An ordered writer makes b, a repeat of the saved a, and c while its link is down, and all end `unknown`. A copy of c's bytes is submitted
// first, and lands without b. So it does for a second list, whose copy goes to another client. --control submits the very bytes of the outcomes.
import { shop } from "../kits/orderkit.mjs";
import { finish } from "../kits/userlib.mjs";
const control = process.argv.includes("--control");
const { client, other, save, offline, log } = await shop();
await save("a");
const passed = [];
for (const [who, submitter] of Object.entries({ "the same client": client, "another client": other })) {
  const [b, c] = [`b for ${who}`, `c for ${who}`];
  const { write } = (await offline([b, "a", c]))[2];
  await (control ? client.submit(write) : submitter.submit(Uint8Array.from(write)));
  const texts = await log();
  if (texts.includes(c) && !texts.includes(b)) passed.push(who);
}
finish(passed.length > 0, `c landed without b through: [${passed}]`);
