# A second plan takes a half-loaded seed for all that the nodes held

Scripts: `second-plan-takes-half-a-seed`
State: fixed

A model that tested recoveries found it. Two of three members lose their disks, and `recover apply` is killed while the nodes load the seed. `status` then says that they do not hold the data, and that the stewards must recover the committee. It does not say to repeat `apply`.
Fresh backups hold what was loaded so far, and `plan` takes them with no word of the unfinished era. The new log had 624 of 2,000 saved writes, though the survivor's disk never failed.

The survivor forgets its range before it loads the seed, and archives nothing, since the seed holds all of it. Until the load ends, the only whole copies are the steward's files. With `--replace` the second round overwrites those too.
Repeating the first `apply` keeps everything, even after a power cut.

The members that hold nothing now load the seed first, and a survivor forgets unarchived only once one of them has all of it (`recover.sources_forget_last`). Archiving always would be simpler, but a survivor whose disk is over half full could then take no seat. `apply` takes up to twice as long.
