# A ban of the admin who listed a lot makes readers drop it in silence

Scripts: `banned-lister-drops-lot-in-silence`
State: open

A model that tested an app's readers found it, and no release had it. Each entry after a place is given, or its loss is reported. Only a namespace that is deleted, or neither listed nor readable, is passed over.

An admin lists the house's own private lot. The catalog is trimmed, and a group and a cursor go on reading the lot. The house saves more bids and bans that admin. Both readers then exit 0 with no entry and no warning, and the lag is 0. They miss even the bids from before the ban, though their key owns the lot.

`History::lets_readers_in` judges an admin's listing by the present policy, so it stops counting with the ban. Only an owner's is judged as of its time. `has_left` then takes `Foreign` in an unlisted namespace for a departure, even if the reader has already given entries of it. TypeScript's `hasLeft` has the same rule.
