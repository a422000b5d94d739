# A lot whose name ended in half an emoji was missed by bans

Scripts: `cut-emoji-hides-lot-from-bans`
State: fixed

A model that tested apps found it. Readers parsed only a listing's `ns`, while bans also needed its `name` to be text. So the lot was read as part of the app, and `app revoke` passed over it.

`Listing::of` now takes whatever JavaScript takes, and uses the ID where there is no name. The test is `a_ban_reaches_a_lot_whatever_its_listing_calls_it`.
