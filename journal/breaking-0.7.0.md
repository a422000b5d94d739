# Trying to break 0.7.0

Six models that had not written the code tested it on real processes, on a crowded host. Each bug that they found has a file in [bugs/](bugs/README.md).

| Part | What held | Found |
|---|---|---|
| The core, with a checker of its own | 1.5 million saved writes in seven runs of up to 56 nodes, with 47 power cuts and rolls from 0.6.0. Nine planted faults were caught in each | A gateway whose reads waited for ever, in two ways |
| Clients at their limits | 152,886 entries through 53 kills and pauses over TLS, and over 200 calls at a limit | An outbox that an outage scrambled, and six faults of large apps and tokens |
| The operator's tools | 150 recoveries in 40 networks, and 78 steps of rolls with 274,656 writes | One loss and three other faults of withheld writes, a trim that freed nothing, and a missing era |
| The fixes to workers, policies and archives | 36,365 checks of long policies | Four ways for a good order to become a dead letter, an archive in the wrong place, and a worker that ended |
| The fixes to keys and recoveries | 227 changes of key with 103 power cuts | One loss of a withheld grant, and three faults of a change of key that was cut short |
| The second fixes to workers and clients | A failover with 1,724 good and 68 bad orders | Four more ways to a wrong dead letter, a hang, and a ban that waited for lots that were down |

The log itself lost, doubled and reordered nothing. Twelve of the last three testers' 16 finds were in the fixes to workers, archives and sweeps, and [blaming an entry](whose-fault.md) took three tries. Nobody has tried to break the third.

## Leads that nobody has followed

- In the first tester's runs, 32 revoked live readers got an error before their last entries. None did in a run with only moves.
- Any answer resets a route's timer, so other requests may starve as reads did.
- A link may stall if a frozen node closes an unproved extra connection, and the reset is lost.
- A follow past a connection's 65,536 waits out its time-out, where a quick refusal is due.
- A worker that is cut off may hand out a batch after its lease, since `hand_out` ignores a failed `jot`.
- `ns move --to NAME` twice called a name ambiguous, in networks that began on 0.6.0.
- `status` advises a recovery when disks are merely full.
- The command line of 0.6.0 calls an archive with a withheld tail damaged.
- No tester tried several stewards, retirement, browsers or limits for each address.
