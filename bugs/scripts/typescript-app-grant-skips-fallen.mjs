// TypeScript's `app.grant` must give the role in a namespace where an earlier grant of it has fallen.
// An inviter grants bob in one lot, and is banned with its grants. The owner then grants bob in the app.
// With --control the inviter grants nobody.
import { finish, network, sdk } from "../kits/userlib.mjs";

const { house } = await network();
const [desk, bob] = [await sdk.Key.generate(), await sdk.Key.generate()];
const app = house.app(await house.create("house"));
const lot = await app.create("lot");
await app.grant(desk.public, { role: "inviter" });
if (!process.argv.includes("--control")) sdk.saved(await house.grant(lot, bob.public, { key: desk }));
await app.revoke(desk.public, { grants: "fall" });
await app.grant(bob.public);
const { outcome, reason } = await house.write(lot, "bid", { key: bob });
finish(outcome !== "saved", `after app.grant has returned, bob's bid is ${outcome} ${reason ?? ""}`);
