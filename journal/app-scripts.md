# The scripts of apps, once only owners list

[An app holds only what its owner lists](owners-of-an-app.md), so a script in which a seller creates its own lot can no longer be set up.
The scripts of apps were run against the new design. Each that failed was rewritten to keep what it said about bans and losses, or retired if nothing was left.

`sellers_lot` in `bugs/kits/catalogkit.py` makes a lot the new way: the owner creates it, and makes the seller its admin.

## Rewritten

| Script | What it demanded that is gone | What it demands now |
|---|---|---|
| `admins-ban-of-fallen-admin-misses-later-lots` | A key whose role fell still bids in an open lot | The fall bans it, in earlier and later lots, whatever the moderator's ban exits with |
| `app-grant-revokes-regranted-key` | A key whose role fell can be granted anew | The new owner grants it before the fall. Neither the fall nor a later grant takes a right from it or its guest |
| `banned-admin-keeps-sellers-lots` | A seller creates the lot | The same ban, in a lot whose admin is the seller |
| `banned-lister-drops-lot-in-silence` | An admin's listing counts | A former owner lists the lot and is then banned. No bid is skipped in silence |
| `blind-creator-opens-lot-to-banned-key` | A seller who may read the catalog creates a lot | No attempt of a seller opens a lot to a banned key, and the ban holds in the lot that the owner makes |
| `catalog-writer-captures-private-namespace` | A seller lists its own lot first | A writer's listing still gains it nothing |
| `former-house-key-keeps-sellers-lots` | A seller creates the lot, and a plain rotation hands it on | After `ns rotate --app` and a ban, the old key neither bids nor reads |
| `frozen-lot-ends-app-grant` | A seller creates the frozen lot, and a desk whose role fell is granted again | The frozen lot is one that the house has sold. The house's grant still reaches the 100 others |
| `joint-owners-leave-former-overseer` | A plain rotation hands on a seller's lot | After `ns rotate --app` to joint owners, the old key has no right in the lot |
| `late-retry-hands-lot-to-former-owner` | The catalog changes hands while a lot is down | That rotation fails. After late retries in either order, only the last owner reads the lot |
| `nested-catalog-takes-app-invitation` | The outer app's guest cannot write to a nested catalog | It can write there, but its listing is foreign |
| `outer-guest-enters-sellers-catalog` | A seller's listing marks a catalog, which then takes no guest | A guest's listing is foreign, and no new guest enters after the owner's next listing |
| `recovery-restores-former-overseer` | A resumption appoints the new overseers | It repeats the lot's lost rotation, so the old key is out and the seller still writes |
| `repeated-create-makes-twin-namespace` | A catalog's writer creates the lot | A second owner creates it. The repeat makes no twin, and the ban holds |
| `retried-rotation-hands-nothing-on` | A plain rotation with `--id` hands on a seller's lot | The same promise, for `ns rotate --app` |
| `returning-owner-cannot-ban` | A seller repeats its creation after each rotation | An owner that gets its app back can ban in its lots |
| `rotation-skips-trimmed-lots` | A plain rotation hands on a seller's lot | The same promise, for `ns rotate --app` |

## Retired

| Script | Reason |
|---|---|
| `guest-enters-catalog-of-bidding-seller` | It varied the guess at what is a catalog by the seller's roles. With no guess, it is `outer-guest-enters-sellers-catalog` |
| `old-client-cannot-read-overseen-lot` | This release cannot make an overseen lot. A client of 0.5.0 still cannot read one that `09b51ef6` stored |
| `seller-cannot-list-in-nested-catalog` | It demanded only that a seller can list |

## Other users of apps

`bugs/record/apps.py`, the kits, `examples/` and `outside/` create lots only as the catalog's owner, so none had to change.

## What was weaker

This held for 0.6.0. [The catalog's mark](ordering-sweeps.md#the-catalogs-mark) has ended it.

Two scripts used to demand that an app's guest gets into no catalog. It now gets into a nested one, until that catalog's owner next lists or grants there.
It can read the list, and a listing that it writes is foreign. That makes each ban in the nested app exit 5, though the ban holds in every real lot.
