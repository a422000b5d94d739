# A Python reader gave each entry twice

Scripts: `same-namespace-read-twice`
State: fixed

A model that followed up leads in the clients found it. A list that named a namespace twice opened two reads.

A list is now reduced to its distinct IDs, as in TypeScript. `merge` refuses two readers of one namespace with a `ValueError`, since one cursor cannot hold both places.
The test is `test_a_namespace_that_is_named_twice_is_read_once`.
