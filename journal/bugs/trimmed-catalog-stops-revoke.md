# After a trim of the catalog, `app revoke` never worked again

Scripts: `trimmed-catalog-stops-revoke`
State: fixed

A model that followed leads in the clients found it. Once a catalog was trimmed, `app revoke`, `app grant` and `app list` all exited 5, and the key went on bidding. A trimmed listing could not be made again either.

The commands read from entry 1, and a listing's ID was used up for ever.

They now read from the earliest entry that is kept, and say on standard error which entries are gone. `ns create --app` lists a namespace again if its listing lies below the floor, under an ID that names the trimmed entry.
A key that may only write to the catalog cannot learn the floor, and so cannot do that.

The test is `a_trimmed_catalog_serves_for_what_it_still_lists_and_can_be_refilled` in `crates/keelway/tests/cli/repeats.rs`. `ns create --app` costs one more read, for any number of names.
