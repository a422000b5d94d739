# A lot that was being created got an owner who had been removed

Scripts: `new-lot-keeps-removed-owner`
State: fixed

A model that tested 0.6.0 found it. A creation read the catalog's owners, and added them after a rotation had passed its lot as settled. The removed partner then deleted the lot.

The rotation now writes that lot's owners even if they are right, and the creation's write is held back, by [the order of sweeps](../ordering-sweeps.md).

It is tested by `a_killed_creation_adds_no_removed_owner` and its twin in TypeScript. A rotation can write one more entry in a lot.
