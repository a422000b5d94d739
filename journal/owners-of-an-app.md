# An app holds only what its owner lists

## The problem

Up to `09b51ef6`, any writer of a catalog could create a lot, keep it, and list it. No node reads a catalog, so the house needed a right in each seller's lot, and got it as an *overseer*.
That right then had to follow every change of the catalog's owners. Four bugs were open, and each came from that: [a takeover left the old overseers](bugs/takeover-leaves-overseers.md),
[a rotation had to guess whether its namespace was a catalog](bugs/rotation-misses-unmarked-catalog.md), [an overseer could revoke a seller's admins](bugs/overseer-revokes-sellers-admin.md),
and [a seller's catalog took the app's guests](bugs/sellers-catalog-takes-app-invitation.md). Each earlier patch here had bred the next bug.

## Options

| Option | What it costs | Verdict |
|---|---|---|
| Patch the four | A lot cannot tell a signed rotation of its catalog from one that was later undone, so the first has no patch | No |
| Let nodes read catalogs | A write's fate would depend on a second log, which no member can judge alone | No |
| Only the catalog's owners list, and they own the lots | Sellers become admins of their lots, and stored lots need one upgrade step | **Chosen** |

The first two were reasoned about, and not built.

## The rules

1. A listing counts if an owner of the catalog, at that number, signed it. That takes the catalog alone, so readers no longer fetch each lot's policy. Any other listing is `foreign`, and is always reported.
2. One sweep gives a lot the bans, the roles and the recovery commitment. It also ends a stored oversight, and gives a new lot the catalog's other owners if each signs alone.
3. `ns rotate` and `ns recover` change one namespace, and with `--app` the whole app.
4. A fall bans, by name, those whose roles in the app fall. That replaced a comparison of two logs' time stamps with ten minutes of slack, and IDs that marked a grant as a copy.

Owners who sign together keep a way to run an app, with no rule of its own: each may list its lots, and an admin of the app carries bans.

## Details that were not obvious

- **A takeover goes to the catalog first,** unlike a rotation. The recovery key cannot read a private catalog before it owns it, and can always read it afterwards, so that order can be repeated.
- **A rotation's last entry expects its number.** Otherwise a lot that is listed during the rotation stays with the former key, which can then no longer read the list.
- **Each handover has a named ID.** A former owner cannot read a private lot, but a duplicate still gets its first number, so a repeat needs no file in the home.
- **No list of keys may be empty,** and released clients check that. So an oversight ends by passing to a key made of ASCII text, whose secret nobody can know. Leaders take no other change of overseers.
- **Consumers keep their notes of listings,** since a trimmed listing can no longer be judged. A foreign one names no key.

## Wrong guesses

- The first version banned the holders in the same round as the fall. The random model failed at its second seed: when the catalog refused the fall, because the key was still its owner, the holders were banned anyway.
  They are now banned in a second round, from what the catalog has taken (`a_fall_that_the_catalog_does_not_take_bans_no_holder`).
- The first rotation stopped with success if the catalog already had the new owners. After a plain rotation of a public catalog, that left every lot behind (`a_former_owner_that_may_read_the_catalog_can_finish_its_rotation`).
- The rule for who owns a lot first depended on the listing's signer. Two listings of one lot then gave two answers, and each sweep needed a second pass. It now compares the two logs' owners.

## What users lose

- A key whose role falls is revoked for good, even if no lot had copied the role yet. Grant the keys that should stay before the ban.
- A catalog that another app lists takes that app's guests, like any lot, until its owner next lists or grants there. They can read it, but cannot list in it.
- A stranger's listing makes each ban exit 5, until the ban holds in that namespace or the namespace is deleted. Nothing tells it from a seller's stored lot.

## Tests that changed

Twenty tests in `cli/app_rights.rs` were about sellers' own lots, handing on, or the guess at a catalog. `cli/app_owners.rs` replaces those on rotations and takeovers.
Four tests in `log/overseers.rs` demanded that a resumption appoints overseers, and are now one that demands the oversight's end. [The scripts](app-scripts.md) have their own table.
