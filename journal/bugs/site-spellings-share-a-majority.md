# One site holds majorities if its operators type its name in different letter cases

Scripts: `site-spellings-share-a-majority`
State: fixed

A model that tested the operator's tools found it. docs/operators.md promises that no site holds a committee's majority, given enough sites. Each operator types its own `--site`.

Five founders are at three sites. Three type `fra`, `FRA` and `Fra`. Nothing warns of it, and after 30 s of reviews five committees have two or three members there. It showed in 2 of 2 runs. With one spelling, none has.

Sites were compared byte for byte. Now every comparison goes through `Site`, which ignores letter case and the spaces around a name: in the founding, placement, a namespace's `--sites`, the choice of leaders and of members to ask, and `/v1/nodes`. The stored names are unchanged, since they are signed.

The test is `a_site_is_one_however_it_is_spelt`. Two sites whose names differ only in case now count as one.
