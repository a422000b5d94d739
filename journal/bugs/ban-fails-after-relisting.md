# `app revoke` went on exiting 5 once another home's listing had been trimmed

Scripts: none
State: fixed, except for a listing that was written by hand

A model that worked on apps' rights found it. The ban reached every listed lot, and said that it may have missed others, even when each lot had been listed again. The SDKs keep no listings, so there any trim did it.

The trimmed entry is gone, so nothing showed which lot it had named. A new listing could not say so while any seller could claim another's entry. Now only owners can list.

## Fix

A repeated creation already learns the numbers of its earlier listings, since their IDs are named. It now writes them into the new listing, as `replaces`. A sweep counts those entries as known if an owner signed that listing, and it reaches the lot through the new one.

| Option | Verdict |
|---|---|
| Refuse trims of catalogs | A trim is the documented way to take old lots out of an app, and a retention does it unasked |
| Ask the committee about each lot's earlier IDs | It takes a question for each lot in every ban, and only the key that listed can ask |
| **Name the earlier entries in the new listing** | It takes no further request |

The cost is a few bytes for each relisting. If a release repeats a relisting that the other release has made, the lot is listed once more, which readers pass over.

The tests are `a_ban_from_another_home_succeeds_once_each_lot_is_listed_again`, which also has a seller claim every entry, and its twin in TypeScript.

## What is left

A ban still exits 5 while a trimmed lot has not been listed again, which is true: it has not reached that lot. It also does so for a trimmed entry that was written by hand, or by another owner than the one who lists again. Nothing that the committee keeps ties such an entry to its lot.
The ignored test `a_ban_succeeds_once_each_trimmed_listing_is_made_again` shows that.
