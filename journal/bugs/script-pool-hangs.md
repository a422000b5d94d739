# A script of a bug hung until its time limit

Scripts: `stranger-chokes-hot-namespace`
State: fixed

A run of the scripts found it, once: this one ran for 480 s. Each of its waits for a node has a limit of a minute, so no node could have held it that long.

It signs its bids in a pool of forked processes, which inherited the kit's handler for SIGTERM. A pool ends its workers with that signal, and Python can lose one that comes just after a fork or just before a wait. The pool then waits for ever.
A loop that only made such pools hung at the 11th. The hang of the script itself was not seen again, so this cause is inferred.

Forked children now have the signal's default action, and it is blocked during the fork. Resetting it without the block still hung, at the 780th pool. With both, 2,183 pools in a row ended. It costs nothing.
