# A client's own receipts let its trim of what it read drop a new era's writes

Scripts: `own-writes-renew-old-trim`
State: fixed

A model that tested the clients' eras found it. docs/clients.md promises that a trim is `other_era` if it would reach another era's entries.

A program or a home both writes to a namespace and archives it. It reads eleven entries, and a recovery loses five. It saves new writes at 8 to 13, and then trims below 12. The trim is saved, and drops 8 to 11, which nobody has read. If another home saves those writes, they stay. The command line, Python and TypeScript all do this.

The client [has given](stored-number-trims-new-era.md) 11 in both eras, once as an entry and once in a receipt. `Shown::era_of` in `crates/protocol/src/shown.rs` takes the latest, as does `sdk/typescript/src/shown.ts`. Era 0's numbers are not recorded, so it cannot see that the number has two meanings.

A client now records how it gave each number, in era 0 too. A number that it gave in two eras drops the later one's entries only once it has read them, or has written them all since its own resumption. The script failed before that and passes now, and `nothing_but_reading_again_renews_what_a_client_drops` tests the rule.

It costs such a caller a read, or an explicit `era`. The first version also held back a client that had written every entry and then asked for the head.
