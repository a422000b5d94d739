# A removed operator goes on writing through its former key's grants

Scripts: `removal-spares-former-keys-grants`
State: fixed

A model that tested 0.6.0 found it. A change of key lets the former key's grants stand, and a removal named only the present key. So the operator's nodes and guests could still add to the roster.

`Roster::dismissal` now names every key that the operator has had. For an operator that 0.6.0 has removed, run `operator remove` again. The script is the test, with `only_the_stewards_replace_an_operators_key_or_repeat_a_record`.
