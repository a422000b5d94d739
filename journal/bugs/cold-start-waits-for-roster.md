# A committee that has rebooted does not serve while the roster's is down

Scripts: `cold-start-waits-for-roster`
State: open

A model that listed the known faults found it. With the roster's committee down, a namespace's own committee still saved writes. Its three members then returned from a power cut with their disks, and a write ended `unknown` after 40 s.

A [cold start](../cold-starts.md) waits for a fresh read of the roster, since old images of a committee that has moved look the same. The documented way out is `node vouch` on a majority.

No fix has been tried. Outsiders could record every committee's moves, as they do the roster's.
