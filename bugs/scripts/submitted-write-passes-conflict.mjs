// An ordered writer makes a and b while its link is down, and both end `unknown`. Other content was saved as a before.
// Both are submitted again: a is refused as a conflict, and b lands. --control leaves a free.
import { said, shop } from "../kits/orderkit.mjs";
import { finish } from "../kits/userlib.mjs";
const { client, save, offline, log } = await shop();
if (!process.argv.includes("--control")) await save("a", "another a");
const told = [];
for (const { write } of await offline(["a", "b"])) told.push(said(await client.submit(write)));
const texts = await log();
finish(texts.includes("b") && !texts.includes("a"), `submit says [${told}], and the log holds [${texts}]`);
