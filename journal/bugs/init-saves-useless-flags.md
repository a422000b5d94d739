# `node init` saved flags that the node could not run on

Scripts: `old-log-level-stops-node`
State: fixed

A model that tested the operator's tools suspected it, and trying flags showed it. `node init` took a `--join` that was no URL, a `--peers-advertise` with no host or with `0.0.0.0`, and two ports that were the same.
On a node that had a card it also took a `--data` or `--notes` that could never be a folder. A mistyped log level, such as `warning`, was taken for a module's name, and the node then logged nothing.

It checked only what went on the card, and the rest was first used at the next start. It now checks all of these before it saves any. A start only warns of a mistyped log level.
Refusing it there was tried, and stopped upgraded nodes whose level named a bare module (`a_level_that_earlier_releases_took_does_not_stop_a_node`).

The test is `init_saves_no_flag_that_the_node_could_not_run_on`. A folder that is only the wrong one still passes, since data may be moved there later. A start then refuses it as empty.
