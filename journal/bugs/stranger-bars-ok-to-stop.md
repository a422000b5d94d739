# A caller with no key can make `ok-to-stop` refuse

Scripts: `stranger-bars-ok-to-stop`
State: open

A model that listed the known faults found it. After one `POST /v1/stopping` to a member's client port, `ok-to-stop` for another member exited 5, with every node up.

[The notice](two-told-ok-to-stop.md) needs no signature, and lasts a minute. It cannot turn a no into a yes. A stranger can also [slow `recover plan`](../decrees.md) by using up the budget for unsigned calls, which the script does not show.

No fix has been tried. `ok-to-stop` needs no key, so a stranger who runs it looks like an operator. A notice that counted only with an operator's signature would end that, and every caller would then need such a key.
