# A parent stopped objecting before it had borne a lost child again

Scripts: `crash-backup-passes-over-objection`
State: fixed

A model that tested [objections](lost-history-goes-on-beside-the-present.md) found both on real processes. Its scripts were lost, and these were written again from their names.
A restore had undone the carve-out of a child, which had then moved. Backups of that child were put back and confirmed, while a member of the present parent ran and reached them.

- **If the parent had no leader,** one backup or two went on, gave a number twice, and the parent's members later gave up their saved writes.
- **If the backups were also most of the parent's members,** the child went on while they copied the parent afresh. In about half the runs every node then served a lost entry in place of a saved one. Backups made after a clean stop do the same. No way round an objection was found that needs a crash.

## The cause

The copies tell the parent's members of the child's birth. A member stopped objecting as soon as it knew the birth, or had the carve-out in its log, since the namesake was about to be born and to object in its place.
But that takes a leader and a majority. Without them nobody repeated the objection, so the confirmation ended it.

## The fix

A member objects until it has applied the new carve-out. It still keeps quiet about a child that lives on other members, and about one whose carve-out its log has from before the leap, as after a plain restore.

## The tests and the cost

`a_parent_that_has_no_leader_objects_to_a_child_that_it_is_to_bear_again` and the script after it, in `traps/lost_twice.rs`, fail without the rule.
The rule holds back only copies that the namesake would object to a moment later. Of the random restores 130000000..130002000, the same five fail with it and without it.
In the second case the namespace waits for the operator, as it does [beside any such majority](restores-that-still-fail.md).
