# A change that was found in a recovered policy was reported without its era

Scripts: `app-withdrawal-prints-no-era`
State: fixed

A model that tested 0.6.0 found it, in the work on 0.7.0. In a recovered app, `app withdraw` and a repeated `app revoke` gave entries of era 1 with no era. Such a number stands for one of era 0, so a trim that was given it failed as `other_era`.

A result took its era from its receipt, and a change that is found in the policy has none. It now has the era of that policy (`Written::found`), also where a repeated creation finds its settings. It costs nothing, and the script is the test.
