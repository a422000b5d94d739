# Callers that stop reading hold up the proxy's other reads

Scripts: `stalled-callers-hold-up-proxy`
State: open after a failed attempt

A model that listed the known faults found it. Behind 600 callers that asked for 16 MB each and took nothing, another caller's read of one small entry had no answer after 60 s.

The proxy [cuts off stalled callers](../proxy.md) only some dozens at a time, 2 s apart, and other reads wait for the room that they hold.

An attempt sent answers in pieces of 4 KiB, and dropped the rest of a stalled caller's page, to read it again later. The other read then took 36 and 38 s on a heavily loaded host. From reading, it still waits for its turn behind 600 pages, since all the proxy's reads are one group in the client. A group for each namespace could end that.
