# Readers of a busy namespace held up those of a quiet one

Scripts: `tail-reads-starve-old-reads`
State: fixed

A model that tested the fix which made namespaces take turns at the disk found it, and that fix had caused it. With flushes of 30 ms, 400 readers of a quiet namespace fell from about 3,000 reads a second to about 300 beside 150 reads a second of one that was being written.

A range of a namespace that has just grown waits for the index. While such a range had the turn, no other started, so each other namespace got one range for each of the busy one's.

A line whose first range must wait now leaves the rota until the index has it. `a_line_that_waits_for_the_index_holds_up_no_other_and_keeps_its_order` fails without that. It costs nothing.
