# A catalog's writer drew the owner's private namespace into the app

Scripts: `catalog-writer-captures-private-namespace`, `catalog-writer-gains-vault`
State: fixed

A model that tested apps found it. A seller listed the ID of the house's payroll, and read it after the house's next `app grant`. Every listing counted, whoever had signed it.

A listing now counts for grants, bans and resumptions only if its signer owns or administers that namespace, or owned it when it listed it. Two committees' clocks decide the latter, so the ban that a caller names also takes the listing of any former owner or admin. A listed ID that does not exist is skipped too, where it used to fail every ban.

Demanding that the namespace name its app would have dropped existing lots from bans. Trusting the catalog's owner would let it capture the namespaces of whoever else runs a grant. Readers still take every listing, since they read only with their own rights.

A listing that a clerk wrote by hand for another key's lot is now skipped with a note. A ban that does not hold there fails, since readers of the app would still get that key's bids. The test is `a_catalogs_writer_draws_no_other_keys_namespace_into_the_app`.
