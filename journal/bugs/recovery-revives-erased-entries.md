# A recovery that loses nothing brings back erased entries

Scripts: `recovery-revives-erased-entries`
State: open for lack of time

A model that tested recoveries found it. A retention drops ten entries after the nightly backup, and the members erase them. The plan is given that backup and the survivor's fresh one. All three new members then have the payloads on disk again, and serve them once the owner lengthens the retention.

Of copies that are equally long, the plan takes the one with the lowest floor. With the fresh backup alone, nothing comes back.
