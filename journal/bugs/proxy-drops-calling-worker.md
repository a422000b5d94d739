# The proxy drops a worker whose caller calls every second

Scripts: `proxy-drops-calling-worker`
State: fixed

A model that tested groups and their sinks found it. The caller's time-out was shorter than the proxy's wait on a quiet lot, and after one lease it was told that its lease had ended.

A call was noted only when it was answered. It is now noted when it ends in any way, which costs nothing.

The test is `test_a_worker_stays_while_its_caller_gives_up_each_call` in `conformance/test_proxy.py`.
