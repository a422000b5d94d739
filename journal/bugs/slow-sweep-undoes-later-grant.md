# A paused withdrawal undid a later grant

Scripts: `slow-sweep-undoes-later-grant`
State: fixed

A model that tested 0.6.0 found it. A copy of a withdrawal had no condition, so a late one landed on the role that a later `app grant` had given back.

The copy now names its reading of the lot, by [the order of sweeps](../ordering-sweeps.md). That replaced two checks of whether a lot knew more than the sweep.

It is tested by `a_killed_withdrawal_undoes_no_later_grant` and the same seeded property. A sweep makes two more round trips, which its lots share.
