# A block stopped an app's ban in every lot

Scripts: `block-stops-app-ban-in-every-lot`
State: fixed

A model that tested apps found it. Each lot was sent the whole list, and a revocation is free only if half of its keys lose something there.

The keys that lose something now go first, in an entry of their own. The rest still wait for the block's end, and the command says so. The test is `no_block_stops_the_ban_of_those_keys_that_a_lot_has_granted`.
