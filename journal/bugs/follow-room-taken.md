# Sixteen connections took all the room for follows

Scripts: `follow-room-taken`

State: fixed

A model that tested the connectors found it. Sixteen idle keyless connections opened a node's 1,048,576 follows, and every other reader was told "busy".

The last quarter of the room was kept for light connections only among requests that are not follows.

It is now kept among follows too, for connections with under 16, which is enough for as many connections as a node takes by default. `connections_that_take_all_the_follows_that_they_can_leave_some_for_a_newcomer` shows it.
Heavy connections now share 786,432 follows, and a flood can still keep another client from its seventeenth.
