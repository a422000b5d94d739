# A repair does not end while the roster's committee is down

Scripts: `repair-waits-for-roster`
State: open

A model that listed the known faults found it. With the roster's committee down, a member of another committee died, and a spare was seated. A second member died 15 s later. A write then ended `unknown` after 30 s, though the third member and the spare were up.

A move ends only once the roster has recorded it, which [cold starts](cold-start-waits-for-roster.md) rely on. Until then the old members need a majority too.

No fix has been tried. Outsiders could record the move in the roster's place.
