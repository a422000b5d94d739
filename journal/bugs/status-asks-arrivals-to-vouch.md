# `status` advises a vouch that nodes which have just arrived refuse

Scripts: `status-asks-arrivals-to-vouch`
State: fixed

A model that tested recoveries found it. Two members move with `node depart` and `--arrive`, and the third loses its disk meanwhile. `status` says to vouch for the two. `node vouch` answers that their data is a copy, and that the stewards must recover the committee. `recover plan` says that there is nothing to recover, and points to `status` and to `--give-up`.

An arrival takes no vouch, but `status` and the plan see it as a reboot.

Both now know of arrivals. `status` advises no vouch for them, and `plan` replaces a committee that needs them and lacks a member.
