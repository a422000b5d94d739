# A long revocation that spanned a recovery was told `saved` with its first entry lost

Scripts: `recovery-halves-saved-revocation`
State: fixed

A model that tested recovery paused a revocation of 16,385 keys between its two entries. A recovery lost the first, the second landed, and `revoke` and `fate` said saved while 16,384 keys went on writing. A repeat was refused as a conflict.

Only the client ordered the entries. Each now names the one before it, in every client and in proposals, so the last cannot land alone, and a repeat saves what is missing.

A change with a predecessor used to lose its place at the front of a leader's queue. One that follows a name now keeps it, or overload could have shut out the second half of a revocation. A client whose first entry is lost waits out the second's lifetime before it reports that.

The tests are `each_entry_of_a_long_list_names_the_one_before` in Rust, and one of the same name in TypeScript.
