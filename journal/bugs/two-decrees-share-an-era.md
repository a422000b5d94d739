# Two decrees could share an era

Scripts: none
State: fixed

A steward refuses to sign an era twice. But with a threshold of one in two, the other steward could sign the same era after all disks were lost again. The owner's first `Resume` then opened both histories, and two receipts for one number verified.

| Option | Verdict |
|---|---|
| A decree needs a majority, whatever the threshold | A low threshold is chosen so that keys can be lost. Such a network could then never be recovered |
| Eras from the clock, or at random | Eras have 20 bits, so that generations fit JavaScript's numbers. It would also be only likely |
| **Where signers need not overlap, eras go to the stewards in turn** | Chosen. Era N needs steward N modulo their count, and `plan` picks the next era of its `--key`. No format changes, and a majority threshold sees nothing new |

A second decree that knows nothing of the first may have the lower era. Clients that saw the first then refuse it, until the stewards decree again.

The test is `stewards_who_can_each_sign_alone_never_share_an_era`.
