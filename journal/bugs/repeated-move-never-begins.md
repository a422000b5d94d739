# A move that was asked for again and again never began while a member was down

Scripts: none
State: fixed

The script `catch-up-refused-for-ever` found it, when it could no longer set its scene. [The fix for a held version](held-version-is-missed.md) had caused it. The script repeats `POST /move` every 0.3 s until the members have changed.

A move waits up to 2.5 s for a member that may have restarted to give its version. Each request began that wait again.

A request that comes during the wait now shares it. `a_move_that_is_asked_for_again_and_again_begins_though_a_member_is_down` fails without the rule. It costs nothing.
