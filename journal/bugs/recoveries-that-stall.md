# One random restore in 2,500 stalls or replaces too much

Scripts: none
State: open

Of the 10,000 restores from 920000000 on `92094df3`, four fail. None shows a lost write or a wrong answer, though each ends at its failure. An earlier sweep of 0.6.0 had one failure in 27,500, so these may be new. None has been traced, or has a test besides its seed.

| Seeds | What happens |
|---|---|
| 920003510, 920003839, 920008077 | `recover apply` ends with "the roster's committee does not answer", though no fault is left. In each a decreed committee has a leader in its first term |
| 920002416 | `recover plan` replaces the roster's committee although a majority of it answers unharmed, with no node named lost |

`keelway-sim --restores --seeds SEED --trace story` shows each.
