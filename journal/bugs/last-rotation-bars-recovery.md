# Stewards who came after the roster's last backup could not recover

Scripts: `last-rotation-bars-recovery`
State: fixed

A model that listed the known faults found it. If every node that knew of a change of stewards lost its disk, a plan could be signed only with the former keys, which the docs say to destroy. With no backup of the roster at all, a plan stopped even while nodes knew of the change, since it had no first entry to put before it.

Now every backup notes the roster's first entry and its rotations, whichever committees its node sat on. A plan also takes the rotations that the steward's home has heard of, if they name the command's key. It passes over what predates an earlier recovery of the roster. The test is `later_stewards_recover_with_no_backup_of_the_roster_and_no_node_that_knows_them`, which fails without the rule.

The first try took the home's rotations for any key. Then stewards whose successor's key was lost with the disks could no longer plan in their own home.

A rotation that was signed with `--expect-seq` fits only at its own number. If the entries before it are lost, it is lost too, and the former stewards must sign.
