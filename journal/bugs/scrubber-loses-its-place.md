# The scrubber began again at every restart

Scripts: none
State: fixed

A model that read the code found it. The scrubber reads about 8 MB a second, and kept its place only in memory. So a large node that restarted daily never checked the end of its data.

A round that lasts over a minute now stores its place once a minute, in a new kind of row. That costs an otherwise idle node one small checkpoint a minute while it scrubs.

`a_node_that_never_runs_for_a_whole_round_still_scrubs_everything` fails without it.
