# `--arrive` takes a folder whose copying was interrupted

Scripts: `half-copied-folder-arrives`
State: open for lack of time

A model that tested recoveries found it. All three nodes move in two passes of rsync, one in advance and one after `node depart`. The second ends after the files at the top of the folder, which rsync sends first. Each copy then has the departed `origin` beside an old journal and index. All arrive, 20 saved writes are gone, and the next write gets number 7 after 26.
With two such copies of three, nothing was lost in the one run that was made.

An arrival does not compare the journal with the one that departed.
