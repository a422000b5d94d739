# Nothing tried the fast verifier on the processor that ran it

Scripts: none
State: fixed

A model found it by reading. The tests skipped the IFMA verifier in silence on a processor without it, and nothing checked again a batch that the lanes had accepted. No wrong verdict is known.

A node now tries its verifier against the reference as it starts, on 20 batches of which 19 have one damaged signature, and exits if they differ. The reference also checks again one signature in 1,024 of those that pass in batches, and judges the whole batch if that one fails. A test run names each verifier that it could not try.

The test is `the_trial_at_a_start_passes_each_verifier_and_catches_faulty_ones`. The second check has no test, since it takes a faulty verifier to reach its other branch. The verifier is still unaudited.
