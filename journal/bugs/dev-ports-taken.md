# A test's ports were taken while its nodes were down

Scripts: none
State: fixed

A run of the tests found it, once. `data_and_ids_outlive_every_node` failed with "Address already in use".

A detached dev network holds its block of ports only while one of its nodes runs. The test kills them all, and another test's new network drew the same block in that moment. There are 352 blocks.

The tests' shell now claims the blocks of its network for as long as the test lasts. The failure is too rare to show on demand, so this rests on reading. Outside the tests a stopped dev network can still lose its ports to a new one, and then says so at its next start.
