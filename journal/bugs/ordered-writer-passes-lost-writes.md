# An idle ordered writer went on past writes that a recovery had lost

Scripts: none
State: fixed

The design of eras listed this as a limit, and a model that reviewed the promises counted it as lost data. The log must get a prefix of a writer's calls, and it got the later ones without the earlier.

Each write named the one before it only while that was unanswered. A saved one seemed to need no mention.

Every write now names the one before it. IDs are kept for ever, so the committee refuses it as `predecessor_lost` exactly if that write is gone. TypeScript names its saved write with the highest number, since the last may have repeated an old name, and its spares name their predecessor's ID. Ending every writer at a new era was rejected: the client may first hear of the era from the receipt that comes too late.

It costs 17 bytes in each write of a writer that does not pipeline, and one look-up in the index after an idle spell.

The tests are `an_idle_ordered_writer_goes_on_only_if_its_writes_remain` and `test_an_idle_writer_and_an_old_number_do_not_pass_a_loss`.
