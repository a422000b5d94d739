# A TypeScript client now and then gets nowhere behind a gateway that only declines

Scripts: none
State: open for lack of time

CI found it. In `conformance/test_liars.py::test_a_gateway_that_only_declines_is_left[typescript]`, the client knows one gateway that calls every write `unavailable`, and one honest node. Its write should be saved in about 3 s. In 2 of 150 runs the test failed after 30 s. In the run that was examined, the write ended `unknown`, and the nodes' logs showed no fault.

The cause was not traced, and it is not known whether earlier builds do it. The test is unchanged, and is not marked as expected to fail, since it nearly always passes. Logging the client's changes of status in a failing run would show whether it ever leaves that gateway.
