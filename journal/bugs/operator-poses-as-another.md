# An operator could list another's address and pose as its node

Scripts: none
State: fixed

A model found this by reading, and it was not shown on real processes. A client whose URL names no key believed any key that the roster lists at that host and port. So an operator who could also intercept the connection could list another's address as its own.

A client now believes only the operator who has listed that place the longest. Refusing both would have let any operator shut clients out of another's node. The fold accepts the same records as before.

A name that the honest operator has not listed, such as a load balancer's, can still be claimed by any operator who can intercept connections to it. No rule can stop that and keep URLs without `#KEY` working.
The client has a name, a key and the roster. If Bolt lists a name and answers there, all three are the same whether the name is Bolt's own or Acme's, and in the first case the client must connect.
Only something from outside tells the two apart: a certificate, or a key in the URL. An operator can also list the name first.
The documents of 0.3.0 promise the first case: "Given a URL without `#KEY`, a client accepts the key that the roster lists at that same host and port."
Remembering a name's first key leaves the first contact open, and shuts a client out when a node is replaced at its address. Having other nodes dial the name and vouch for it shuts out every client URL that they cannot reach, such as one on a private network.

But an unlisted name works honestly only with a certificate. So a client now remembers each place that has shown one, and takes no key there on the roster's word. The command line keeps these in its home. Replacing a node costs nothing, and a node that gives up its certificate needs `#KEY` in those clients' URLs. The test is `a_listed_key_is_not_believed_where_a_certificate_has_been_seen`.
That leaves a client's first contact. `an_operator_is_not_believed_at_anothers_unlisted_name` is ignored, and shows it.

The test is `a_place_belongs_to_the_operator_who_listed_it_first_until_that_node_retires`.
