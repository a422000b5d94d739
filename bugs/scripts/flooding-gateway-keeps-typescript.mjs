// As chatty-gateway-keeps-typescript, but the entries come at 100 kB a second, which could fill a slow link.
import { writeBesideEntries } from "../kits/chatkit.mjs";
await writeBesideEntries(20_000);
