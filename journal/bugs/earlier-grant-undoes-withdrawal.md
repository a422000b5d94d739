# A grant that was called first undid a later withdrawal

Scripts: `earlier-grant-undoes-withdrawal`
State: fixed

A model that tested 0.6.0 found it. A client that was told `withdrawn` signed its grant again with the present head, which also covered withdrawals that came after the call. A program that called `grant` and then `withdraw` for a key that had left once before found it granted, 30 times in 30.

The grant now names only the withdrawal that it was told of, and only if that came before the call. A client knows the order of its own calls. For another's, it reads the entry and compares its stamp with a certified head's, less the time since the call.

Two clocks are compared, so a withdrawal that is stamped within 100 ms and one round trip of the call counts as earlier, and so does one that is already trimmed. Those calls overlap, and either order is right for them.
A TypeScript grant of several entries still names the head, once the first withdrawal that it met has proved earlier.

It is tested by `a_grant_gives_back_no_role_that_was_withdrawn_after_its_call` and its twin in TypeScript. Giving a role back takes one more round trip, to read that entry.
