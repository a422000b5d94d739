# `fate` called the ID of an unfinished `ns create` saved

Scripts: `creation-id-says-saved`, `app-creation-id-says-saved`, `fate-misreads-named-id`
State: fixed

A model that tested the clients found it, and [an earlier fix](fate-of-half-a-proposal.md) had caused it. `ns create lot --public --close-at T` met an outage, and `fate` called its ID saved while the lot had no closing time.

The command printed its last setting's ID. That depends only on the setting's kind, and an earlier run with fewer flags had saved it. It also left out the listing of `--app`, and said nothing of the value.

No one write can stand for the whole, so the printed ID now lists every step, with a mark of each value. `fate` asks about them in turn. If a step was saved with another value, it exits 4 and says to repeat the creation.

A model that tested this fix found two more. A creation that stopped at its app's catalog still printed the catalog's ID, and now prints the whole one. And `fate` took a write's name such as `creation:lot=17` for such an ID, which now holds a hash of its steps.

The tests are `the_id_of_a_creation_that_stops_short_is_saved_only_with_every_step`, `a_creation_that_stops_at_its_catalog_prints_an_id_for_its_own_namespace` and `a_name_that_looks_like_a_creations_id_is_a_name`.
