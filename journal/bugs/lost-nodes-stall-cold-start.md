# The roster's cold start waits for nodes that a decree has named lost

Scripts: `lost-nodes-stall-cold-start`
State: open

A model that tested recovery found it. Another committee was recovered with three nodes lost. After a later power cut nothing served until those were retired, or the members were vouched for.

`outsiders` in crates/core/src/restore/roll_call.rs reads only the decree of the roster's own era. It should heed every decree, and count a node again once a later charter seats it. A move must then tell half of each list that an old image could derive, so the network model must be searched first.
