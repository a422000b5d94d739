# An app's reader overwrote a file of one unended line

Scripts: none
State: fixed

A model that tried odd cursor files found it. `read --app --cursor FILE` took a lone line with no end, such as a secret, for a place that a crash had cut short. It read from the start and replaced the file.

Only appended lines can be cut short, so the first must now be a place. That costs nothing. The earlier build replaced the file of `a_file_of_one_unended_line_that_is_no_place_is_refused_and_kept`.

An empty file still means a first run, as `mktemp` makes it.
