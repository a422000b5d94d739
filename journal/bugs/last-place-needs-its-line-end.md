# An app's cursor file with no last line end gives a whole lot again

Scripts: `last-place-needs-its-line-end`
State: fixed

Two models that tried the usual forms of a saved file found it. After `$(cat FILE)` the next run gave 51 bids where 1 was new.

Any last line with no end was taken for one that a crash had cut short. It now counts if it has its whole root, which the read checks against the log. A bare number is still passed over, with a message. Bare returns end lines too. That costs nothing.

The test is `an_apps_places_outlast_a_change_of_line_ends` in `crates/keelway/tests/cli/groups.rs`.
