# Callers that stop reading hold up the proxy's other reads

Scripts: `stalled-callers-hold-up-proxy`
State: fixed

A model that listed the known faults found it. Behind 600 callers that asked for 16 MB each and took nothing, another caller's read of one small entry had no answer after 60 s.

All the proxy's reads wait in one line for their pages, and it [cuts off stalled callers](../proxy.md) only some dozens at a time, 2 s apart. Every other turn now goes to the newest read, and the script's read took under a second. The unit test is `a_new_read_waits_for_no_crowd_of_unrelated_ones_and_starves_none`.

It costs older reads up to half their turns, and a long read that began before such a crowd still shares the line with it.

An earlier attempt sent answers in pieces of 4 KiB, and dropped the rest of a stalled caller's page. The other read still took 36 s. A group for each namespace was not built, since each group may always hold a page, which has no bound.
