# An honest member sent a page with more entries than a reader takes

Scripts: `honest-member-sends-page-nobody-can-open`
State: fixed

A model that tested 0.6.0 had a reader return to a namespace that took 300,000 short batched entries a second. Its page had over 131,072 entries, so the client took its node for a liar.

`Tails::read` bounded a page by its bytes, where the other builders use `Run::weight`, which counts an entry for at least 32 bytes.
It now uses the weight, and a longer gap comes from the disk in parts. The two builders that join runs, tails and `Page::join`, go through `Page::new`, which has the same check as `Page::open`.
A live page is bounded by its batch, and a range by the store, both by weight.

`a_page_of_short_entries_is_bounded_by_what_they_count_for` fails without it. In the script the largest of 30 pages had 127,100 entries. Nothing else changed.

Tails have since been [deleted](../mechanisms-on-trial.md), with that test. The script still guards the other ways in which a gap is sent.
