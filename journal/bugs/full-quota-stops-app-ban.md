# A full ticket kept an app's ban out of its catalog

Scripts: `full-quota-stops-app-ban`
State: fixed

A model that tested apps found it. A catalog's policy did not remember the keys of an `AppGrant`, so a ban of 1,500 of them was metered as a flood of strangers. Later lots then granted them again.

The policy now has a row for each, which only admission looks at. Its items were counted already. The SDKs also go on to the lots when the catalog turns a ban away. The test is `a_catalogs_ban_of_a_key_with_a_role_in_its_app_is_free`.
