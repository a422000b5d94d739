# A gateway that sends 48 kB a second can keep a TypeScript client whose write it swallows

Scripts: `flooding-gateway-keeps-typescript`
State: fixed

It is what remains of [chatty-gateway-keeps-typescript](chatty-gateway-keeps-typescript.md), whose fix does not cure this script. The gateway swallows a write and all pings, and passes on 100 kB of entries a second. The write ends `unknown` after 30 s, which is a true answer.

The client could not tell that from a full link, on which the ping's answer waits behind the entries.

A bound on the time that bytes may excuse was weighed, and not built. To save a write within 30 s it would also make a client leave an honest node on a full link, and lose the pages under way. The second test in `sdk/typescript/test/watch.test.ts` forbids that.

The two cases differ in the entries' age. A node queues its replies in order, so on a full link all that comes before the ping's answer was stamped before the ping arrived.
A page that was stamped later than that now ends the excuse. The client places a stamp by whichever is further ahead, the node's clock or the freshest stamp so far, so a wrong clock only makes it more patient.
A gateway that also delays the entries, or lies about its clock, is still taken for a slow link. The test is the third in the same file.
