# A long history of policy stops other work

Scripts: `readers-of-ageing-lot-stop-cleaning`, `restart-after-moves-stops-cleaning`, `trims-make-waking-unbounded`, `trimmed-queue-bars-backup`
State: open for lack of time

A model that tested 0.6.0 at its limits found these. Twenty reads a second of a lot with 200,000 guests and a retention stop all erasing and cleaning, and so does a restart after many moves.
One write to a queue with five million trims ends nodes that are capped at 2 GiB, and such a queue makes a node's whole backup fail.

Requests and chores read a namespace's whole policy again, and chores do not take turns. No fix has been tried. The fold should be kept, and loaded in pages. Each script's first lines name the code.
