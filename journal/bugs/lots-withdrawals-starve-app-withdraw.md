# A lot's own withdrawals starved the app's

Scripts: `lots-withdrawals-starve-app-withdraw`
State: fixed

A model that tested 0.6.0 found it, in the work on 0.7.0. While an owner's server withdrew 10 bidders a second from one lot, `app withdraw` from 100 ms away exited 5 each time, and the key kept its role there.

Each withdrawal by an owner outdated a sweep's reading of the lot, so the sweep lost all its 16 plans.

Only a later sweep or handover has to hold an earlier one back. So a withdrawal now outdates a reading only if it is the copy of an app's, or names a reading itself. It is a leader's rule, and no stored entry is judged by it.

It is tested by `only_a_change_of_the_same_kind_outdates_a_reading` and `a_withdrawal_that_names_a_reading_outdates_that_reading`.
