# A test of Ctrl-C waited for ever in a background job

Scripts: none
State: fixed

A model that ran CI in the background found it. `test_ctrl_c_interrupts_a_follow_and_loses_nothing` never ended.

A shell starts a background job with SIGINT ignored, and Python then installs no handler. The test's signal did nothing, and its follow waited on.

The fixture `ctrl_c` now installs the handler for the test, and puts the old one back. The test is otherwise unchanged, and passes under `env --ignore-signal=INT`.
