# A journal that was overwritten in place passed for one after a power cut

Scripts: `journal-is-restored-in-place`
State: fixed

A model that read the journal of 0.6.0 found it. A restore wrote old journal and index files over two members' own, and left the file `origin` alone. Every birth time still matched, so the two counted after the reboot, and the committee gave saved numbers again.

The mark now also says how far the journal was flushed. A start whose journal ends sooner takes itself for a copy, as it did when the restart note proved that. The mark is renewed as before, within 5 s of a write, so no write waits for it.

The tests are `a_journal_that_ends_before_its_mark_has_lost_flushes_also_after_a_reboot` and the script, which fails on 0.6.0.

A restore that goes back less than those 5 s, or that rolls back the whole disk with its mark, is still [not noticed](../../docs/guarantees.md#what-no-design-can-detect).
