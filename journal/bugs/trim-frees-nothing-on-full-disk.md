# A trim of 50 MB freed nothing on a full disk

Scripts: `trim-frees-nothing-on-full-disk`
State: fixed

A model that tested the fixes of 0.7.0 found it. Three disks were 21 MB short of their reserves, the owner trimmed 50 MB, and writes were still `disk_full` after 90 s.

The cleaner begins a walk for a gain of a segment, or of an eighth of the free space. It counted the reserve of 512 MiB as free, so a node that refused all data still waited for about 60 MB. It now counts only what is above the reserve, and so takes a gain of 8 MiB there.

The test is `a_disk_that_is_down_to_its_reserve_gets_back_less_than_a_segment`. The cost is that a nearly full node moves more bytes for each one that it frees, up to seven.
