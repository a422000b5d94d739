# A container's own uptime made a right clock look as if it had jumped

Scripts: `container-uptime-looks-like-a-jump`
State: fixed

A model that read the code suspected it. A node holds its wall clock against the host's uptime from one start to the next, and read that from `/proc/uptime`. Under lxcfs that file starts afresh with the container, while the boot ID stays.
If the restart note outlasted the container, the node reported a jump and distrusted its clock for 10 minutes.

It now asks the kernel for `CLOCK_BOOTTIME`, which is what the real file shows. The test is `a_containers_own_uptime_is_no_jump_of_the_clock`. It and the script use a bind mount, and lxcfs itself was not tried.
A container that gets a new time namespace with another offset at each start would still look like a jump.
