# A catalog's row in `keelway_places` makes every later trim fail

Scripts: `catalogs-row-fails-every-later-trim`
State: fixed

A model that tested the fixes to groups found it. The manual says to move a place past a trim in the table. No batch moves the catalog's row, and it overrode the group's newer mark. No release had this bug.

The higher of the two now counts. The test is `test_the_group_knows_the_lots_and_the_mark_that_a_table_lacks` in `conformance/test_starts.py`, for all three clients.
