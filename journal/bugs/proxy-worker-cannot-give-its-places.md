# A proxy's worker of a large app could not give its places

Scripts: `proxy-worker-cannot-give-its-places`
State: fixed

A model that tested the clients found it. With `own_places` and over about 61,000 lots, every answer to a claim was refused as a write of over 1 MiB.

All places come in one body, and every body was limited to 8 MiB.

A worker's body may now have 48 MiB, which is about 350,000 places, if it names its length. It counts in the same budget as other bodies. A larger one is told to give only the places of its shares, and to run more workers.

The test is `test_a_worker_answers_its_claim_with_the_places_of_a_large_app`. It costs other calls nothing.
