# TypeScript's outbox keeps a worker's records for the next run

Scripts: none
State: fixed

A model that read the code of groups suspected it, and a test showed the records in the store. The next run sends all that the outbox has. So a dead worker's claim could land after its death, and hold its shares for a whole lease. The program also found those records among its own recovered writes.

A group's records now pass by the outbox, which also spares each a flush. The test is "a worker's records stay out of the outbox".
