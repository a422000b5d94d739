# A follower's fills outlast a revocation or a trim

Scripts: `fills-outlast-rights`
State: fixed

A model that read the code of fills found it. Storm 320009858 then showed it: a follow that began before a trim got entry 1 about 20 ms after another reader had been told that the floor was 20.

**The root.** A fill took no batch, so it was judged by the last terms that the gateway or the member had heard. A connection with an older grant could thus get entries after a revocation, a trim or a deletion was acknowledged.

**A cure that is not enough** is to allow a fill only from its follow's start. The promises cover whatever is *asked for* after the acknowledgement, and a trim can pass that start.

**A cure that cost too much** was to have the leader judge every fill as a read. That broke the promise that a gap takes no batch.

**The cure.** A member judges every fill, by a query that has the same token and left after the fill came. It first asks a majority how long their logs are, and checks that far, so it knows of all that was acknowledged. It serves the fill once all that it judged by is committed, and leaves any doubt to the leader. That costs a round trip to the member, and one from there to a majority. Only [the entries are shared](../one-way-to-read.md), and the gateway keeps no floor, retention or time.

**Relays had the same root:** a leaf judged by a word that was not the member's. A relay that called a private page public made its leaves skip the expiry of tokens. One could also pass on a page from after a revocation, under the number that it had been given for earlier ones.
Now the member gives each leaf a key, and seals each page and its terms for that leaf. The key changes when one of the leaf's readers ends.

The tests are in `traps/fills.rs` and `traps/private_relays.rs`.
