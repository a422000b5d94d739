# `write` exited 1 with writes saved and not reported

Scripts: `results-lost-exit-1`
State: fixed

A model that tested the product in the field found it. With its results going to a full disk, or to a non-blocking pipe with a slow reader, `write --lines` saved up to 1,317 lines and exited 1, "a local failure". A script that then ran it again doubled the bids.

There were three causes. Only a closed pipe counted as "nobody has heard". The last flush's error replaced the command's outcome. And `EAGAIN` was taken as fatal.

Standard input, output and error now wait when they would block (`stdio.rs`). Clearing the flag would have been shorter, but the parent shares it.
If the output fails, a single write prints its result and ID on standard error, and exits 4 if it was saved, or else with its own code. `write --lines` stops reading, awaits the lines in flight, says how many are saved, and exits 4.
`ns create -` and the `app` changes exit 4 too. A receipt that could not be saved was the same mistake, and has the same cure, which no test covers.

The tests are `results_that_cannot_be_printed_are_no_local_failure` and `non_blocking_input_and_output_are_waited_for` in `crates/keelway/tests/cli/output.rs`. The fix costs nothing.
