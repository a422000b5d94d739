# Some dozens of streams shut `/v1/events` to their whole address

Scripts: `idle-streams-shut-out-event-streams`
State: fixed

A model that tested the fix of [streams that passed the budget](event-streams-pass-budget.md) found it, before any release had that. Seventy-one calls with no key took all the room, and behind a reverse proxy nobody else got any.

Room was shared only among addresses. A stream now also displaces one of its own address that holds over twice as much. `two_addresses_that_want_all_the_room_get_half_each` covers it.
Freeing the room of IDs that do not exist would not have done, since a caller can name public namespaces instead.
