# A node at its limit of connections failed `/livez`, and told TLS callers nothing

Scripts: `full-node-fails-probes`
State: fixed

A model found this while it tried the product as an operator would. A caller was counted before its request was read, so a probe would have restarted the busiest node, and `status` took that node for dead.

Past the limit, 32 more connections are now let in for 5 s, 4 from one address. They get the probes and the calls of `status` and `ok-to-stop`, and 429 for all else, over TLS too. The log says once a minute that callers are turned away. Places that only probes could take were not an option, since a probe is known only by its request.

Callers who fill those 32 places too can still shut a probe out. The admin port has places of its own. The test is `a_full_node_answers_health_checks_and_tells_other_callers_why_not_over_tls_too`.
