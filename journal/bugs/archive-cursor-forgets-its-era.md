# A read of an archive saved its first place without its era

Scripts: `archive-cursor-forgets-its-era`
State: fixed

A model that tested 0.6.0 found it. In a namespace that had been recovered long before, a `pipe --archive` whose sink failed at its first batch was told in its next run to undo entries.

A start at a number, or at `earliest`, became a bare cursor of era 0. It is now one of the present era, or of the archive's last if no node answers. A start past the archive's end is opened in the live log at once, so a number that the log has not reached is saved as `ahead`.

The test is `the_place_before_the_first_batch_can_be_resumed_after_any_start`.
