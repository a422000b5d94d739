# Saved names behind a refused write were told `predecessor_lost`

Scripts: none
State: fixed

A model that tested the clients suspected it, and a test showed it. A TypeScript program repeated its list of names on a closed lot, with a new one in front. The names that were saved long ago were answered `refused`.

When a write failed, the client failed all those behind it without asking. That is true of their bytes, but not of their names.

Such a write now gets the committee's answer about its name, unless that was already certified to be unused. A recovered write is sent again as its own question. If no answer comes, it is `unknown`.
That costs a signature and a round trip for each. A revoked key's questions go at a trickle, so some of a long list can end `unknown`.

The test is "names that were saved keep their numbers behind a write that is refused" in `sdk/typescript/test/order.test.ts`.
