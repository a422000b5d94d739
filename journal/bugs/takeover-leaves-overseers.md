# A catalog's former owner oversees sellers' lots unless it hands them on

Scripts: none
State: fixed, since [an app holds only what its owner lists](../owners-of-an-app.md). The rest of this page describes `09b51ef6`.

This is what [overseers](former-house-key-keeps-sellers-lots.md) leave. After `ns recover`, a proposal that no overseer submits, or a bare `SetOwners`, the former key still oversees each seller's lot. So does a thief who has handed a lot on to itself. The new owner's bans exit 5 there, until the seller repeats its creation or the former key runs `ns rotate`.

No node reads a catalog, so a lot learns of new owners only from a key that it trusts. Letting the new owner show the lot the signed rotation was weighed. A lot cannot tell that rotation from one that was later undone, so any former owner could take it back.

`ns recover` and `submit` used to exit 0 here. They now hand on what their key can, and exit 5 if a former owner may be left. That costs them a rotation's reads. A submitter that may not read the namespace learns nothing, says so, and exits 0, since anybody may submit the rotation of a plain namespace. Signed writes that go through an SDK or HTTP are not looked at.

Those tests are `a_takeover_fails_until_no_former_owner_oversees_a_lot` and `an_owner_that_submits_its_rotation_hands_on`. The ignored test is `a_takeover_of_a_catalog_reaches_its_sellers_lots`.
