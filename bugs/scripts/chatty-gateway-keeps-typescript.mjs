// A gateway swallows a TypeScript client's write and pings, and passes on five small entries a second. The client stays, and the write
// times out, though it knows an honest node. With --control the gateway answers pings.
import { writeBesideEntries } from "../kits/chatkit.mjs";
await writeBesideEntries(10);
