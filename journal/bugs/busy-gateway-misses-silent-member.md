# A gateway that always had a write out stopped watching its member

Scripts: `busy-gateway-misses-silent-member`
State: fixed

A model that tested 0.6.0 saw bids wait 6 to 8 s beside a sound majority, when their gateway's member went silent.

A route told the watch of a request only if its target was new, or nothing else waited. The watch lapses after 2 s, so a route that always waited had none, unless live pages kept it up.
Its deputy then answered the new writes, so the route never stalled either.

A route that has waited for a second, and been answered by anybody meanwhile, now names every node that holds its requests again (`Route::remind`). A route that nobody answers stalls, as before.
In the script the longest wait is 0.5 s. `a_gateway_that_always_has_a_write_out_notices_its_silent_member` fails without the rule.

A member that such a route waits for is pinged after a short silence, as the design had meant. Quiet routes cost nothing more.
Keeping the watch until the route rests was rejected, since a busy route never says that it has.
