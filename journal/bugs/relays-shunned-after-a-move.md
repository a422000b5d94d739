# Honest relays were taken for forgers after a move

Scripts: none

State: fixed

A model that read the code found it, and a simulator script then showed it: after a move, readers behind relays stopped being live.

A gateway that kept its member through a move did not know the new charter. It took the next relayed page's failed check for a forgery, and replaced its relay.

It now keeps that page, asks its member for the chain, and checks the page again. A relay that names a charter which does not exist is replaced at the next pulse, like one that keeps pages back.

`a_relay_is_not_taken_for_a_forger_after_a_move` shows it. It costs one held page for each relayed namespace, and such a forger is found up to 1.5 s later.
