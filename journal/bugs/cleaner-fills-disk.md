# The cleaner filled the disk, or did not empty it

Scripts: `cleaner-fills-disk`, `reserve-eaten-by-garbage`, `trims-starve-cleaner`
State: fixed

A model that tested storage found three faults. Deleting a namespace on a full disk ended every member of its committee, again at each start. A full node that took only reads and revocations used up its reserve and exited.
And a few hundred trims a second kept any space from coming back.

| Cause | Fix |
|---|---|
| One walk took on all sparse segments, and freed nothing until it ended | A walk takes the least used segments whose contents fit a quarter of the free space, or one that fits half. It gives way if others take that room, and removes empty segments as it goes |
| A walk had to gain a sixteenth of the bytes in use, however little was free | An eighth of the free space is enough. A disk that is short of room also empties segments that are up to seven eighths used |
| Nothing kept requests from outrunning the cleaner | Below a quarter of the reserve, a node takes on no batch while the cleaner has work |
| Checkpoints, merges and the space that a segment reserves ahead could take the last byte | Checkpoints take in older tables only if there is room. Merges leave 16 MiB. A segment reserves at most a sixteenth of what is free |
| Each trim put the cleaner off until the next update, and any step that ran went to the trims | Each update with a trim stays due, and every ninth step at the latest goes to freeing space |
| A restart began the walk again | The walk's place is a row of the index, and the cleaner begins a checkpoint every 5 s |

The store's `cleaning::` tests and the simulator's `steady_trims_do_not_keep_the_cleaner_from_its_work` and `requests_that_add_no_entry_wait_for_a_slow_cleaner` show these, and `a_kill_undoes_only_the_last_seconds_of_a_long_cleaning` shows the checkpoints. The limits on checkpoints and reserved space have no test of their own.

A nearly full disk now walks its index more often and copies more. Making the moved bytes durable did not cure restarts: the walk still spent its time passing the rows that it had done.
Calling for an update after each step looped in seed 72012784: with the simulator's tiny segments each update copied a stalled tail forward, which left more to clean.
