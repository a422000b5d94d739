# A bare majority with one damaged member called a namespace absent

Scripts: none
State: fixed

A model that read the journal of 0.6.0 found it. One member is away while a namespace is created. The leader's index then loses that namespace, with every checksum sound. The third member stops, and the absent one catches up from the leader alone. The two certified that the namespace did not exist, until [the third returned](voter-copies-a-loss.md).
With a [named ID](copy-lacks-a-named-id.md) in place of the namespace, they let a retry land twice.

## Cause

A certified head proves its entries, but nothing proves that a list of namespaces or of named IDs is complete. Only a second voter's list showed a loss.

## Fix

The copier cannot know, but every majority that lacks the third member has the damaged one in it. So that one now finds its own loss, from a second row, and stops as for any damage.

- A namespace has a certified head in another part of the index, which is filed after its entries and goes only with them. Each load holds the size against it. That needs no new row, and covers what earlier releases stored.
- Each shelf counts its named IDs (`store/src/census.rs`). A copy for another member reads them all anyway, and its last part fails if one is missing.

The scrubber checks both, so a loss is found within a day, the node does not start on it again, and `--new-disk` accepts the folder.

| Weighed | Why not |
|---|---|
| Answer `busy` for absence and for new names until the copy has had a witness | A sound majority whose third member is gone would then create nothing, after an ordinary fault |
| A certified sum over all the committee's namespaces | It needs a new item in every batch, and a way to divide the sum at each carve-out |
| A count of the namespaces in each range of IDs | It costs a row for each creation, and shows no more than the heads do |
| A second row for each named ID | It doubles the cost of a named write. A shorter one would let a stranger's collision stop nodes |

The count is a lower bound, so a node may go back to 0.6.0 and return. The first version raised a false alarm for a shelf that the cleaner had half emptied, which the store's random crashes showed.

## Tests

`traps/lost_rows.rs` has both stories, each with and without its rule, and the store's `lost_rows.rs` the counting. Four traps of the second voter's part now run with these two checks off, since their leader would stop.

## Cost, and what is left

A load reads one more row, and an update writes one more for each namespace with new named IDs.

A loss goes unseen if it takes both rows, such as a whole checkpoint that is dropped, which is a disk that is rolled back. So does that of a named ID that 0.6.0 or an earlier release stored on this disk, and of a namespace in the half second before its first head.
While the member that copied the loss leads, the namespace gets no answer, since only a follower asks a late witness.
