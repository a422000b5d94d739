# A stopped `pipe` leaves its command half a line

Scripts: `stopped-pipe-tears-a-line`
State: open for lack of time

A model that tested the command line found it. `pipe` gets SIGTERM or SIGINT while its command has yet to read a batch of 300 kB. It ends at once, and the command runs on, to find the end of its input after 65,536 bytes. One that appends to a file leaves half a line there.
The cursor does not move, so no entry is skipped.
