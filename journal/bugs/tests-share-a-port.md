# Two tests could get one port

Scripts: none
State: fixed

CI found it. `the_data_of_0_1_0_opens_whole` failed once: its node's port answered `/readyz`, and then refused connections. `test_fences_rise_across_a_recovery_that_loses_claims` failed once too, and passed 55 of 55 runs alone.

The first test bound port 0, released the port and gave it to a node. A model that forced a clash saw the second node exit, and its wait pass against the other test's node. The second test stops every node of a dev network, which leaves its block of ports free for any network that starts then. Taking that block made `dev start` fail, but that CI failed this way is inferred, not proved.

Every rig now holds ports as `keelway dev` does, by listening on the first port of a block for as long as the test lasts. That covers the command line's tests, the conformance suite, TypeScript, the console, the outside check and the rehearsal of comparisons. `deploy/check` is a shell script and cannot listen, so its node runs in a network namespace of its own. `Running::await_ready` fails once its own child has ended.

`ports::reserve` used to claim a block before it looked at the rest. For that moment it held the first port of a running network, whose owner then failed to claim it. An earlier draft had each rig try again in a loop. Looking first removed the need.

No test shows the race, since it takes two processes and a coincidence. It cost nothing that could be measured.
