# The example auction told its bidders things that were not so

Scripts: none
State: fixed

Models that tried the page as bidders found these. `examples/auction/test/` has a test for each.

| What happened | Cause | Fix |
|---|---|---|
| Two tabs with two names were both told "You won" | A browser has one key, and the page let each tab type a name for it | The first bid fixes the name in every tab, and the page says so. A key for each name was the other choice, but a real house has one account for each key |
| $809 was "beaten" by $800 | Every saved bid that did not lead got that word | The page tells a tie, a missed step and a lower bid apart, and shows the step |
| A first bid vanished in a reload during sign-up, and other tabs did not show a bid on its way | Until it was signed, it lived only in its tab | It is recorded first, and sent again after a reload. Its ID makes that safe |
| With no majority the header said "Connected", and a reloaded page stayed blank | The page watched only its connection, and gave up after its first read | It asks the lot's committees every 3 s, and keeps trying the read |
| A sign-up could hang, the wheel changed the amount, names could hide or reorder text, only six bids were shown, and a bad flag printed a stack trace | | Each is handled where it arises |
