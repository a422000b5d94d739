# A restored disk beside a change of key can stall a committee

Scripts: none
State: open for lack of time

Four of 60,000 storms on `d743a374` found it, once the simulator [no longer vouched](old-and-new-keys-count-as-two.md) during a change of key. In each, a node's operator lists its next key, and some disk is put back from an old copy. None lost a write.

| Storm | What it shows |
|---|---|
| 1410011963 | A node lists three next keys in turn, and is restored. A cold start waits for the second of them, which no node has any more |
| 1410040523 | A node is restored after its committee has begun to change to its new key, and a power cut follows. All three members stay gated |
| 1410044872 | Between two power cuts, one node is restored and another lists its next key. The roster's cold start waits for that key |
| 1410054704 | A node that has listed its next key is restored, and tries for ever to write to the roster as a key that is no writer. Only the idle network's flushes show it |

These are readings of the traces. The causes have not been traced further, and no fix or vouch has been tried. The ignored test `a_restored_disk_stalls_no_cold_start_during_a_change_of_key` runs the four seeds.
