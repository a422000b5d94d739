# A group that is recovered with its source gives old numbers again without a word

Scripts: `recovered-group-reuses-numbers`
State: fixed

A model that tested groups found it. A recovery takes a namespace and its group's log back together, so the group's place is one that remains. After both are resumed, the worker exits 0 and gives five new bids under numbers that its sink has seen. A sink that tells repeats by `ns` and `seq`, as the manual says, drops all five and keeps the lost ones.

An entry's line has no era, and only the fence shows one. A worker with a cursor file fails as `diverged`, since that file is not taken back.

The manual's rule was wrong, and now adds `time`: a recovery takes seconds, so the new entry's stamp differs. The era of a page's certificate would not do, since an entry that survived comes again under the new era, and would then not look like a repeat.
