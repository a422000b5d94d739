# `recover apply` replaces a committee that has come back

Scripts: `apply-replaces-returned-committee`
State: fixed

A model that tested recoveries found it. A namespace's three members lose power, and a plan rightly names them lost. They return while the stewards sign, and save 20 writes. `status` shows every committee healthy. `apply` exits 0 with no warning, and the log then has 5 of its 25 saved writes.

From reading, `apply` looks for a leader only among the plan's nodes, which leave out the lost ones. The stated limit is for a majority that runs on unheard, and every node hears this one.

`apply` now asks the lost members once more before it changes anything. It stops if one leads, or if one that was silent is back with its data (`recover.lost_nodes_are_asked_again`).
