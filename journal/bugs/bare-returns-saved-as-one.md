# Lines that ended in a carriage return alone were saved as one entry

Scripts: `bare-returns-saved-as-one`
State: fixed

A model that followed leads in the clients found it. `write --lines` refused `a\rb\rc\r`, but saved it as one entry once an editor had added a line feed. A log cannot be corrected.

Only a first line with no line feed after it was searched for carriage returns. Now every line is. The command stops at such a line, and says how many are saved before it.

Refusing only in the first line and in an unfinished last one would have passed the script and kept the old test. But it still joins the lines of a file with a header above them and a line feed below.

`a_bare_carriage_return_joins_no_lines` in `crates/keelway/tests/cli/output.rs` is the test. `lines_keep_their_order_and_their_bytes` had a carriage return inside a line and expected it to pass, against the manual. That line has moved to its `--exact` half.
A model that reviewed the change called the test less strict, since it no longer requires that such a line is kept. The script requires the opposite, and the manual sides with it, so the two could not both stand.

The cost is that a program which sends carriage returns inside its lines must now pass `--exact`. The lines before the bad one are saved, since a pipe cannot be read ahead to its end.
