# A node that did not list itself made every plan out of date

Scripts: none
State: fixed

Random restores found it. A node had joined after the roster's backup, and was put back from a copy of its own from before that. `plan` reached it at the URL that others list, and threw the answer away, since the node did not list that URL itself. So it was named lost. `apply` then reached it at the same URL, and said to plan again.

That doubt keeps seeds from going to a URL that another node has made up. But a node that the recovered roster lacks gets no seat, and so no seed. Its answer now counts.

The test is `a_node_that_only_others_list_is_heard`.
