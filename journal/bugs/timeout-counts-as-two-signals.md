# Under `timeout`, `write --lines` saved lines that it never reported

Scripts: `timeout-counts-as-two-signals`
State: fixed

A model that tested the command line found it, in 29 of 100 runs on one CPU. GNU `timeout` signals the command, and then its process group. The command took that for a second signal, and ended with writes open.

A signal within 250 ms of the first now counts as the same one. Every command that defers signals shares that code. The node ignores a second signal, and the Python package sets no handler. `the_echo_of_a_signal_is_no_second_signal_but_a_later_one_is` tests it.

A very quick second Ctrl-C now needs a third.
