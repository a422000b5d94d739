# A reader was told to undo entries that a later recovery had kept

Scripts: none
State: fixed

The simulator found it, with two causes. Each reader was told to keep nothing.

In restores 420011494, 420014434, 420021656, 420026012 and 420072865, a reader saw that era 1 lacked its entries, and asked for the policy. The answer came from era 2, which had them all. A failed root and a policy that shows no loss mean a namespace that was created again, but only if both are of one era. Rust's and TypeScript's readers now try the root again in the policy's era.

In restore 420033122, a fifth recovery came from a backup of era 0, and the reader's lineage held only four eras. The lost `Resume`s exist nowhere else, so a cursor of fixed size must have some limit. It is now 16 eras, which costs 144 bytes for each cursor in Rust.

The tests are `a_reader_goes_on_if_a_second_recovery_brings_back_what_it_was_about_to_undo` and `a_reader_keeps_what_the_first_era_wrote_after_fifteen_more`.
