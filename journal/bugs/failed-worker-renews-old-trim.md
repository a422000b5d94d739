# A worker that fails as diverged lets its home's trim drop a new era's writes

Scripts: `failed-worker-renews-old-trim`
State: fixed

A model that tested the clients found it. A trim is `other_era` if its number would reach the entries of an era that the home folder has not been shown.

An archiver runs `pipe --group --exec`, and has eleven entries. A recovery loses five, and new writes are saved at 8 to 13. The next run exits 6 and gives its command nothing. `ns trim --below 12` from that home then exits 0, and drops 8 to 11, which nobody has read. Without the failed run, the trim is `other_era`. A group of an app notes the new era too, and a failed read from a cursor file does not.

`check_not_rewound` in `crates/client/src/app_reader/starts.rs` looks at the entry after the group's place. Since [an era is noted as its entries are read](follow-forgets-era-of-later-lot.md), `Driver` in `crates/client/src/driver.rs` tells `Sightings` of every read, also of those whose entries no consumer gets. That passes by the rule in `keep_seen` that a failed command notes no later era.

A sight of an era no longer counts for all its numbers, but [only for those that were given](stored-number-trims-new-era.md). The test is `a_new_client_that_has_met_the_new_era_still_holds_back_a_stored_number`, which failed without the fix.
