# An operator could list another's address and pose as its node

Scripts: none
State: fixed

A model found this by reading, and it was not shown on real processes. A client whose URL names no key believed any key that the roster lists at that host and port. So an operator who could also intercept the connection could list another's address as its own.

A client now believes only the operator who has listed that place the longest. Refusing both would have let any operator shut clients out of another's node. The fold accepts the same records as before.

Two things remain. A name that the honest operator has not listed, such as a load balancer's, can be claimed by anybody. And a retired founder's key stays good at its first address, because the client reads the roster through the very node in question, which can withhold it.
A URL with `#KEY` avoids both.

The test is `a_place_belongs_to_the_operator_who_listed_it_first_until_that_node_retires`.
