# A wrong check in the database makes dead letters of good orders

Scripts: `new-check-makes-dead-letters`
State: open

The model that wrote [the rule of blame](../whose-fault.md) named it. A failed check is how a table turns down a bad order, so the worker asks for no further proof. A check that no row meets therefore sends every order to the dead-letter log, from which it can be replayed.

Asking for proof here too has not been tried. It would hold up a quiet app's bad order until a good one came.
