# A repeated `recover apply` says to plan again over its own half-loaded seed

Scripts: `repeated-apply-says-plan-again`
State: fixed

A model that tested recoveries found it. The power fails while the nodes load the seed, and the steward repeats `apply` five seconds before they are up. It exits 3, and says that no backup holds what is on the nodes. The manual then says to plan again, which [loses the rest of the seed](second-plan-takes-half-a-seed.md).
One of three runs of `apply` that began together said the same.

From reading, `apply` asks only once whether the era has begun, and takes silence for no. The checks that follow wait for the nodes.

It now asks again before it says to plan again (`recover.silence_is_no_answer`).
