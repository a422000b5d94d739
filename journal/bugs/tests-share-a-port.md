# Two tests of released data could get one port

State: fixed

`the_data_of_0_1_0_opens_whole` failed once in CI. Its node's port answered `/readyz`, and then refused connections for a minute.

Run 300 times on six cores, each in a network namespace of its own, the same steps never failed. The cause is inferred: these tests bound port 0, released the port and gave it to a node, so a second test could get it meanwhile, and its node would answer the first one's probe.

They now claim a block of ports, as dev networks do. A test that fails also prints the log of a node that it ran by hand, which this failure lacked.
