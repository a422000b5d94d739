# Callers that stop reading hold up the proxy's other reads

Scripts: `stalled-callers-hold-up-proxy`
State: open

A model that listed the known faults found it. Behind 600 callers that asked for 16 MB each and took nothing, another caller's read of one small entry had no answer after 60 s.

The proxy [cuts off stalled callers](../proxy.md) only some dozens at a time, 2 s apart, and other reads wait for the room that they hold.

No fix has been tried. The proxy could first serve the callers that have been taking their answers.
