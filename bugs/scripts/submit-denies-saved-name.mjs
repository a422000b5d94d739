// An ordered writer makes a, b and c while its link is down, and all end `unknown`. Another process saves c, and other content as a.
// `submit` of c then says that it is not saved, though it is in the log. --control leaves a free.
import { said, shop } from "../kits/orderkit.mjs";
import { finish } from "../kits/userlib.mjs";
const { client, save, offline } = await shop();
const told = await offline(["a", "b", "c"]);
const seq = await save("c");
if (!process.argv.includes("--control")) await save("a", "another a");
const again = await client.submit(told[2].write);
finish(again.seq !== seq, `c is entry ${seq}, and submit says: ${said(again)}`);
