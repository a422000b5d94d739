# A retry of a trim that was told `other_era` dropped the new era's writes

Scripts: `retried-trim-drops-new-era`
State: fixed

A model that tested [the fix for old trims](old-trim-drops-new-era.md) found it. After one `other_era`, a client moved on to the new era unread, so the documented retry was signed for it.

A client now stays with the era that it last saw, until a read or a receipt shows it the next. The test is `a_number_is_signed_for_the_era_in_which_the_client_saw_its_namespace`.

That left [new processes and shared proxies](repeated-trim-command-drops-new-era.md).
