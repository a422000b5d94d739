# Quiet writes at full size

## The questions

One host has neither the links nor the processors for these, so they go to 15 machines of 8 cores:

1. On what does a quiet write spend its 8.5 ms among 1,200 nodes, and what does each change save there?
2. Which of the doubtful mechanisms win, when each is turned off in turn with it on?
3. Do the auction beside quiet writes, a site's return, overload and lossy links reach their targets, in turn with `65b60282`?
