# `doctor` blamed a right clock

Scripts: `doctor-blames-right-clock`
State: fixed

A model that tested the operator's tools found it. In a network of three, one node booted an hour ahead, and `doctor` told both of the others to run NTP.

It took the upper median of the differences from the other nodes, which of two is the larger. The machine's own clock now has a vote, so it is blamed only if no majority of the clocks agrees with it.

The test is `a_clock_is_blamed_only_if_no_majority_agrees_with_it`. It costs nothing.
