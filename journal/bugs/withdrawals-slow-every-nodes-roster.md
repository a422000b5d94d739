# Many withdrawals put every node's roster far behind

Scripts: `withdrawals-slow-every-nodes-roster`
State: fixed

A model that tested 0.6.0 found it. With 228,000 withdrawals, nodes were about 157,000 entries behind 30 s after an operator's removal. The member shares the node's copy of the roster, so each page of 32 entries had all of it copied first.

The member now gives up its share while an entry is folded, and nothing is copied. The script is the test.
