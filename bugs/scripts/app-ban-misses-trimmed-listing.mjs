// An SDK's `app.revoke` must not return as if the key were barred everywhere, when the catalog has lost listings.
// The catalog is trimmed, a bidder is banned, and it bids again. With --control nothing is trimmed.
import { finish, network, sdk } from "../kits/userlib.mjs";

const { house } = await network();
const cheat = await sdk.Key.generate();
const app = house.app(await house.create("house"));
const lot = await app.create("lot");
await app.grant(cheat.public);
if (!process.argv.includes("--control")) sdk.saved(await house.change("house", { kind: "trim", floor: 3 }));
const said = await app.revoke(cheat.public).then(() => "returns", (error) => `throws ${error.message}`);
const { outcome } = await house.write(lot, "bid", { key: cheat });
finish(said === "returns" && outcome === "saved", `app.revoke ${said}, and the banned key's next bid is ${outcome}`);
