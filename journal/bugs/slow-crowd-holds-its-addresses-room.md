# Slow readers of large entries hold up others at their address

Scripts: none
State: open

A model that tested [the memory for clients](../readers-memory.md) found it. Hundreds of readers that take entries of over 256 KiB just fast enough not to stall hold all the room for such pages, and a newcomer at their address can time out.

The node cannot tell that newcomer from one more of the crowd. Making room means [dropping steady readers](steady-http-readers-dropped.md), or sending an entry in parts, which needs a new message. Neither was built.

`a_slow_crowd_leaves_its_own_address_room_for_a_large_page` is ignored, and shows it.
