# A node takes fewer follows than 0.5.0 did

Scripts: none
State: open

A model that compared the limits with those of 0.5.0 found it. Connections with many follows could hold 786,432 between them. Since [follows were bounded in memory](requests-pass-the-budget.md), they can hold 262,144.

0.5.0 stated both that number and a bound on memory, and `follows-pass-budget` showed that it could not keep both. A follow counts as 1 KiB, and would have to shrink to a third. That was not tried.

`twelve_connections_have_all_their_follows` is ignored, and shows it.
