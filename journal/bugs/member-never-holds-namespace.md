# A member never came to hold a namespace's certified head

Scripts: none
State: fixed

The storms 310000000..310100000 ran on `2df3fbe`, and six failed. Four were elections over [a malformed configuration](../approving-moves.md#what-went-wrong). In the other two, one member had no certified head for a namespace's last entries. No entry was lost.

## 310083321: a carve-out that was cut hid a namespace

A leader was killed just after a write, so no member stored its certificate. After its restart it led again, was cut off, and was told to carve out half of its IDs.
Its [search for uncovered entries](../stored-heads.md) ran just then. It left out what the committee did not own *at the tip*, found nothing else, and ended. The next leader cut the carve-out, and nothing began the search again.
The namespace was deleted, so no later write brought a head. My first guess was the member with the new disk, which had nothing to do with it.

The search now leaves out only what an applied carve-out has taken, since only then is there a child to search for itself. The script is `a_carve_out_that_is_cut_hides_no_namespace_from_the_search`.

## 310069899: a member's readers kept it catching up

The seed's leader kept no entries for members that lag, so any batch during a catch-up called for another. The clients were idle, and the member made those batches itself:

1. It ended a catch-up, and told its gateways that it served.
2. One moved a follow to it, which took a batch that the member could not get.
3. It began the next catch-up, and told the gateway to ask again. That took a batch just after the new offer.

It had every entry, but heads that it asked for came in batches that it never got.
With the default window this takes a log that outruns catch-up, and then the gateways were drawn to a member that could not answer them.

A member now serves only once an append has matched after its catch-up, and the leader sends one for that purpose. The script is `a_members_own_readers_do_not_keep_it_catching_up`.
