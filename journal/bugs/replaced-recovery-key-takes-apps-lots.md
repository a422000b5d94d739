# A catalog's replaced recovery key took its lots

Scripts: `replaced-recovery-key-takes-apps-lots`
State: fixed

A model that tested 0.6.0 found it. Each lot holds a copy of the commitment, and only the command line warned that a change of the catalog left them as they were.

Every client now sweeps after such a change, by [the catalog's mark](../ordering-sweeps.md#the-catalogs-mark).

It is tested by `a_killed_sweep_brings_no_former_recovery_key_back` and the seeded properties. A change of any namespace's recovery keys returns one round trip later.
