# A recovery that loses nothing brings back erased entries

Scripts: `recovery-revives-erased-entries`
State: fixed

A model that tested recoveries found it. A retention drops ten entries after the nightly backup, and the members erase them. The plan is given that backup and the survivor's fresh one. All three new members then have the payloads on disk again, and serve them once the owner lengthens the retention.

Of copies that are equally long, the plan takes the one with the lowest floor. With the fresh backup alone, nothing comes back.

Nothing proves a retention's floor, and one false backup must not drop every entry. So the first fix only had the seed carry the highest floor too, and each member drops as much as its own copy and clock explain (`recover.floors_stand`).
That left the payloads on the new disks until the next erasure.

The plan now reads the fullest copy, and takes one with a higher floor if the retention explains that by the steward's clock. It costs a second read of that copy. A higher floor that only a shorter copy has is still left to the members. The test is `a_seed_leaves_out_what_one_backup_lacks_only_if_the_retention_has_let_it_go`.
