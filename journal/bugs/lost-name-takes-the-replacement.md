# A plan waits for a retired node by a name that `--lost` takes for its living replacement

Scripts: `lost-name-takes-the-replacement`
State: fixed

A model that tested the fixes to recovery found it. docs/operators.md lets a replacement take a retired node's name. docs/recovery.md says that naming the silent nodes with `--lost` cures "no answer from", and warns against naming a running node.

n3 is retired and switched off, and its replacement is called n3 too. That one is later the committee's last survivor. `recover plan` says "no answer from n3". With `--lost n3` it says the same again. With `--lost-silent` added it makes a plan that names the running survivor lost and gives it no seat, and prints a note about that. It showed in 2 of 2 runs, and not when the replacement had another name. No write was lost, since the survivor's fresh backup was among the files. 0.5.0 does not wait for retired nodes, and passes.

`Inquest::name` in crates/recover/src/plan/inquest.rs shows the retired node by its name alone, and `Inquest::find` prefers the node of that name that is not retired. The message does not show the key that would work.

From reading, a plan demands no backup of a node that is named lost, so the survivor's latest writes are left out if nobody has made one. `--at` uses the same look-up. `repeated-retire-takes-the-replacement` has the same root.

**The fix.** A name that several nodes have is refused, and the plan's messages give such a node's key. The test is `a_node_whose_name_was_taken_is_named_with_its_key`.
