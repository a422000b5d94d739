# A change of stewards after the last backup barred the roster's recovery

Scripts: none
State: fixed

A model that tested recoveries found it. The stewards were rotated, and the roster's members lost their disks before the next backup. `plan` asked for a later backup, which could not exist, although the other nodes held the signed rotation.

Putting the rotation in the decree's proof is not enough, because the recovered roster would still belong to the former stewards, and only they could resume it. Nor can it be sent again, since its deadline has passed.

So `plan` appends the missing rotations to the roster's seed, each with the next number and the earliest stamp that it can have had. It replays the result under the log's rules, and the members check it again as they load it. The latest stewards sign the plan.

`stewards_that_no_backup_knows_recover_the_roster` fails without the rule.

The plan still stops if a rotation names a lost entry as its predecessor or demands a number that it cannot get, or if no backup holds the roster at all. One node's signed rotation is believed with no certificate, as a decree's are.
