# One command is one entry

## The problem

A retention and a placement were each replaced whole, and each other setting took an entry of its own. So `ns set --max-size 1GB` read the policy and copied the age, and `ns set --public --close-at 1h` sent two entries.
A copy could be stale when it landed, and a command could stop half way. The results were a lifted retention that came back and dropped bids, a refused command that made a lot public, and a proposal that closed a lot and then failed.

Each fix added a mechanism: an expected number with eight retries, a guard of four kinds hidden in the write's name and checked by the leader alone, a pass that mended what had been undone, and an order of entries that was least harmful.
[One case stayed open](bugs/busy-set-undoes-placement.md), since a name that the user gives has no room for a guard.

## Options

| Option | Why, or why not |
|---|---|
| A field in the write that says "unless the policy has changed since N" | It cures stale copies, but not half a command. It needs the retries, and a proposal of a week fails whenever anything changes |
| `All(Change*)`, a list of any changes | The type is recursive, so a decoder needs a limit on depth. Each part would be judged either before or after the others, and rotations and revocations make both surprising. Two roles for 16,384 keys would repeat the keys, and pass the largest write: 1,081,344 bytes against 1,056,768 |
| A struct of optional fields | Borsh has no optional tail, so each new setting would need a new variant of the whole struct |
| **`Set(Setting*)`, and `GrantRoles {Role*, Key*}`** | Chosen. A new setting is one more variant. No field's rule depends on another field, so the rank needed is the highest among them |

The old variants stay, because logs hold them. `Change::settings` gives any variant as single fields, so each rule is written once.
A lone `public`, `open`, closing time or recovery keeps its old variant. So programs that look for the kind `close_at` still find it, and a repeat under a name that 0.4.0 saved is a duplicate.

The first plan gave `settings` and `roles` in the JSON of old entries too. The tests of released data compare `read --json` byte for byte and failed, so only the new kinds have them.

## What still takes several entries

- **`ns create` with settings takes two.** A namespace's ID is the hash of entry 1, and must follow from the owner and the name. Between the two it is private, and only its owner can write.
- **A list of over 16,384 keys.** 200,000 keys are 6.6 MB, and a write holds 1 MiB. Parts that stay inert until a last entry names them were weighed, and not built. Every follower and auditor would hold unfinished lists, and a revocation that has half landed is better in force than not.
- **`node add`** writes a grant and then records, which are data. The record that lists the node is last, and the command is safe to repeat.

## Repeats

Scripts run `ns create lot --public` at every start. A new name for its one entry would have applied the settings again after an upgrade, and so made public what had since been made private.
So the entry asks for number 2, which costs a new namespace nothing. If that fails, the command reads the policy, and sends only the fields that no creation of any release has set.

The leader no longer checks the guard in a name. A proposal of 0.4.0 that holds a copy is therefore refused by `submit`, unless it is saved. Bytes that are sent in another way set what their signers were shown.

## Members

Three places took a whole retention or placement from one entry. Catch-up past trimmed entries kept only the latest entry that set a retention, which would have lost the age if a later entry set only the size. It now keeps the latest for each limit.
