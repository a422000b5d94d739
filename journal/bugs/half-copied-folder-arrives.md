# `--arrive` took a folder whose copying was interrupted

Scripts: `half-copied-folder-arrives`
State: fixed

A model that tested recoveries found it. All three nodes move in two passes of rsync, one in advance and one after `node depart`. The second ends after the files at the top of the folder, which rsync sends first. Each copy then has the departed `origin` beside an old journal and index. All arrive, 20 saved writes are gone, and the next write gets number 7 after 26.
With two such copies of three, nothing was lost in the one run that was made.

An arrival does not compare the journal with the one that departed.

**The fix.** `node depart` puts a checksum of every data file in the mark, and `--arrive` and `node init` refuse a copy in which one is missing, extra or different. Sizes would not do, since segments are reserved ahead.
A copy that has passed loses the list, because opening it changes the files and the start may yet fail. `a_copy_arrives_only_once_it_is_whole` tests it.

**The cost.** Both ends of a move read all the data once.

**The limit.** A folder that an earlier release last ran has no list, unless `node depart` is run on it.
