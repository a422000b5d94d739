# A creation that raced a ban, and was then killed, left a thief in the lot

Scripts: none
State: fixed

A model that read the code found it, and it was shown only on paper. A creation reads the app's roles, and copies them to its lot. If a ban makes one of them fall in between, the copy lands after the lot's own ban, and looks like a new grant by the lot's owner. Only the creating process knew better. If it died before it looked again, no repeat of the creation or the ban revoked the holder.

A creation's copies now say so in the log: their IDs are random names that start with the bytes `copy`. That replaces the flag, in Rust and TypeScript. Numbering the copies with `expect_seq` would do too, but a lot that takes bids could then starve them.

The cost is one named ID for each copied grant. The thief still writes until the creation or the ban is repeated. The test is `a_repeated_creation_ends_a_copy_that_raced_its_ban`, which fails without the fix, and is also among the vectors.
