# A replaced operator's key took a node through a recovery

Scripts: `replaced-operator-key-takes-node-in-recovery`
State: fixed

A model that tested 0.6.0 found it. The roster refused a leaked key's record, which handed a node to a new key. One backup showed those bytes with a date before the key's replacement, and the plan repeated them.

A plan believed any [lasting record](../rolling-upgrades.md#recoveries) on its signatures, and ordered it by a date that nothing proves. That is harmless while the signers have their right, since they could write the record anew. It is not once they have lost it.

So a record of a replaced or removed operator now counts only if the answering nodes of two operators show it, and so does every source that shows the replacement. Nodes keep all such records in order, so one honest source that knows of the replacement contradicts a false record. A record of former stewards needs the two operators. In any other case the plan stops, lists the records, and waits for `--repeat ID` or `--never-saved ID`.

| Rejected | Why |
|---|---|
| Demand a receipt for every record | Nodes keep these entries without proofs, so every record in a backup of 0.6.0 would need the stewards' word |
| Drop a record that some source lacks | One liar could then undo a withdrawal by leaving it out |

A liar who is the only source can still leave the replacement out, which no receipt would show either.

The test is `a_record_of_a_replaced_key_that_one_backup_alone_shows_waits_for_the_stewards_word`. The cost is one question, when an operator's record and the change of its key were both lost and few nodes survive.
