# The policy keeps the invitation, and not the bid that carried it

## The problem
In 0.2.0 a write with an invitation was a policy entry for ever, with its payload's unsalted hash. After a trim and a delete, counting upward found a bid of 73,150 from the policy alone.
Every repeat of an invitation was kept too. After 30 s of one guest's repeats, waking the lot replayed them all and held up another lot for 2 to 5 s.
Stored logs must still replay to the same heads, and readers of 0.2.0 must still decode every page.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| A salted kind of payload | Readers of 0.2.0 could not decode the pages. Repeats would remain. |
| Serve only the entry's leaf and its invitation after a trim | Nothing ties the two together without the payload's hash, so a gateway could pass a revocation off as a redemption. |
| Make the invitation a signed `Grant` that the guest submits | No format changes, but a first bid costs two or three entries and a look-up of a named ID on disk, and every client must order two authors' writes. |
| A new rule from some batch on | An auditor and the index would have to learn where the rule changes, which the log does not say. |
| **A version in the invitation, and a blank stand-in in the policy** | Chosen. |

## The choice
The issuer's signature is all that proves a grant, so the guest's write can go. The stand-in has the shape of a stripped write, so the index, catch-up and every client that only hashes policy pages are unchanged.
The policy hash commits to the stand-in itself, so none can be swapped for another entry. The tree's leaf covers the guest's signature, which nobody else can make, so the hashes that outlive a trim confirm no guess either.

The version is the issuer's, so a guest cannot choose the old rule. It sits in the top bits of the expiry because that is the only field in which 0.2.0 decodes any value.
An old invitation is misread only if it expires between the years 10,889 and 19,809.

After 400,000 bids under one invitation and 30 s of quiet, the lot's next write took 15 ms and another lot's 11 ms, in one run of a debug build on a busy host.

## What remains
- Entries with old invitations keep their hashes, since their heads are certified. Their repeats count toward the policy's limit.
- A named ID is unique for ever, and a member must tell its retry from a conflict. So members keep 24 bytes of its payload's hash, which no reader is sent.
  Dropping them at a trim would answer "saved" for other content.
