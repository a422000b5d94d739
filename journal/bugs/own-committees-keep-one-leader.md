# The leads of namespaces' own committees were never evened out

Scripts: `own-committees-keep-one-leader`
State: fixed

A model that tested 0.4.0 found one node with 1,970 of 2,002 leads. A child is led by its parent's leader, reports counted only shared committees, and a stopping node gave nearly all its leads to the member that it had heard last.

Reports now count the two kinds apart, and each is evened out by the same rule. With one count, a thousand idle namespaces would hide that one node leads every shared committee.
Among heirs that are equally far on, a stopping node picks the one that leads least. The scripts are in `spares.rs`.
