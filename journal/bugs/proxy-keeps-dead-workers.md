# The proxy kept the shares and places of dead workers

Scripts: `abandoned-delete-keeps-shares-for-ever`, `failed-workers-use-up-proxy`
State: fixed

A model that tested 0.6.0 found both. After a `DELETE` that its caller gave up, a worker renewed its lease until the proxy was restarted. After 32 workers had ended with an error, the proxy took no worker or export, and spun.

Three parties could take a worker out of the map: a `DELETE`, a failed turn and the task that watched its lease. The first two ran within a call, which can end at any await, and the third could end only a worker that was still in the map.

Now one task owns each worker's end. A `DELETE` or a failure only asks for it, which also ends a call that waits for a turn, so a `DELETE` no longer waits for that call's time-out. A worker that has ended gives back its place at once, where it kept that for its lease. The OpenAPI document also lacked the status 500 with which a held worker ends.

The tests are `test_a_delete_ends_a_waiting_call_and_frees_the_shares_though_its_caller_has_gone` and `test_a_worker_that_has_failed_gives_back_its_place`. It costs nothing.
