# `ns resume --app` left frozen the lots whose listings were withheld

Scripts: `app-resume-misses-withheld-listings`
State: fixed

A model that tested this release's fixes found it. The command read the listings first, [since the catalog's resumption may take its right to read](lost-rotation-strands-apps-lots.md). That resumption then saved the survivor's last listings, and the command exited 0 without those lots.

It now resumes the catalog first. Only a step that would shut this key out, which is a change of owners or a deletion, waits with the rest of the catalog's steps until every lot has had its turn. So a run that is cut short can always be repeated.

The test is `an_apps_resumption_opens_a_lot_whose_listing_was_withheld`.
