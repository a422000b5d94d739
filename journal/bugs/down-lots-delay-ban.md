# Lots that were down held up a ban in all the others

Scripts: `down-lots-delay-ban`
State: fixed

A model that tested [the bound on a sweep's memory](large-policies-are-fetched-by-count.md) found it, before any release. With 50,000 bidders and 32 of 64 lots down, a ban reached the last sound lot after 43 s. It had taken 2 to 4 s.

A sweep holds only four such policies at once, and a lot that was down kept its turn for a whole time-out. While turns are that scarce, a lot now takes one only once its committee has given a head. That costs one more query for each large lot, and for the first 64 of any size. Giving a turn up after a silence was the other way, but a large policy on a slow link is as silent.

The script is its test, and now has the ban there after 1 s.
