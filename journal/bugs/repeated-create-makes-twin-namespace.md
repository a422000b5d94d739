# Listing a partner's lot again made an empty twin

Scripts: `repeated-create-makes-twin-namespace`
State: fixed

A model that tested apps found it. `ns create --app` always derived the ID from the signing key, so the house listed a new namespace of that name, and bans missed the real lot.

If the name stands for another key's namespace that exists, the command now lists that one when the signer owns or administers it, and otherwise exits 2. So two keys of one profile cannot give their lots the same name. The test is `listing_another_keys_lot_again_makes_no_twin`.
