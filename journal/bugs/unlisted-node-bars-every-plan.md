# A node that did not list itself made every plan out of date

Scripts: none
State: fixed

Random restores found it. A node had joined after the roster's backup, and was put back from a copy of its own from before that. `plan` reached it at the URL that others list, and threw the answer away, since the node did not list that URL itself. So it was named lost. `apply` then reached it at the same URL, and said to plan again.

That doubt keeps seeds from going to a URL that another node has made up. But a node that the recovered roster lacks gets no seat, and so no seed. Its answer now counts (`recover.unlisted_nodes_are_heard`).

When this was fixed, the restores 420001666, 420004537 and 420017816 failed without the rule and passed with it. It has no script of its own.

The same sweep left these stalls, none of them traced to its root:

| Seeds | How it ends |
|---|---|
| 420010125, 420015571, 420015693 | With no further fault, `apply` says to plan again, since a node knows of later members |
| 420002065, 420020214 | A node saves nothing in time. In the first it is a committee of one that was named lost and ran on |
| 420016455 | Two committees of one member each keep different copies of the roster |
| 420013605, on an earlier build | A recovered roster's new members reboot before they begin, and wait for a vouch that the simulated operators do not give |
