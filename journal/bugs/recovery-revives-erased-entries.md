# A recovery that loses nothing brings back erased entries

Scripts: `recovery-revives-erased-entries`
State: fixed

A model that tested recoveries found it. A retention drops ten entries after the nightly backup, and the members erase them. The plan is given that backup and the survivor's fresh one. All three new members then have the payloads on disk again, and serve them once the owner lengthens the retention.

Of copies that are equally long, the plan takes the one with the lowest floor. With the fresh backup alone, nothing comes back.

It still does, since nothing proves a retention's floor, and one false backup could otherwise drop every entry. But the seed now carries the highest floor too, and each member drops as much as its own copy and clock explain (`recover.floors_stand`).
The payloads are on the new disks until the next erasure, so the script now waits for that, as it does before the recovery.
