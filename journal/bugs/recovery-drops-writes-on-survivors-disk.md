# A recovery dropped saved writes that lay in the survivor's journal

Scripts: `recovery-drops-writes-on-survivors-disk`
State: fixed

A model that tested 0.6.0 found it. After a power cut under load, the recovered log lacked the last saved writes, although the survivor had stored them, and their numbers were given again.

The survivor had not yet noted those batches as committed, and a seed took nothing else. [Two earlier attempts](recovery-omits-last-half-second.md) say why it cannot simply take them. It now [withholds them](../withheld-entries.md) until the owners resume, and they then get their own numbers and stamps.

The test is `a_recovery_keeps_a_write_that_was_saved_as_the_power_failed`. Such a namespace then needs clients of 0.7.0, and the fix needs network version 13.
