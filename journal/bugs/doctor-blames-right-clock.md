# `node doctor` blamed a right clock in a tie

Scripts: `doctor-blames-right-clock`, `doctor-blames-both-right-clocks`
State: fixed

A model that tested the operator's tools suspected it, and the script showed it. With one other node running, whose clock was 4 s fast, the doctor said that its own machine was wrong.

It blamed any clock that no majority agreed with, also when no majority disagreed. In a tie it now names the other side, and says to check both. The finding still counts as wrong.

The test is `a_tie_between_clocks_names_both_sides`.
