# As a container's first process, commands crashed on SIGTERM or ignored it

Scripts: `first-process-crashes-on-stop`
State: fixed

A model found this while it tried the product as an operator would. The kernel drops a signal to process 1 that has no handler. So `read --follow` and a node that waited to join ran on, and commands that raise a deferred signal fell through to an abort, which was dropped too, and ended by SIGSEGV.

All ending now goes through `node/ending.rs`. As process 1, the program has a handler from its first line, which exits with 128 plus the signal until a command takes the signals over. A deferred signal and the abort after a panic exit in the same way. An init program in the image would have cured only that image.

The test is `as_a_containers_first_process_every_command_ends_on_a_signal`. No test panics as process 1.
