# A stopped `pipe` leaves its command half a line

Scripts: `stopped-pipe-tears-a-line`
State: fixed

A model that tested the command line found it. `pipe` gets SIGTERM or SIGINT while its command has yet to read a batch of 300 kB. It ends at once, and the command runs on, to find the end of its input after 65,536 bytes. One that appends to a file leaves half a line there.
The cursor does not move, so no entry is skipped.

**The fix.** The command's input is a file in memory, which is whole before the command starts, so not even SIGKILL tears it. On SIGTERM or SIGINT, `pipe` also finishes its batch and saves its place. The test is `a_command_is_never_empty_and_gets_its_whole_batch_though_the_pipe_is_stopped`.
