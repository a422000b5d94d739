# A trim of the catalog hides namespaces from readers and groups

Scripts: `trimmed-catalog-drops-namespaces`
State: fixed

A model that tested apps found it. After the trim, `pipe --app` exited 0 without the new entries of a lot in which it had a place, and the lag was 0.

Each read the catalog from `earliest`, and opened only what was listed there. A namespace with a place is now read even if its listing may be gone. The catalog's own place moves once all that it lists has a place, and a trim past it is reported. An earlier attempt left that place where the reader began, so that every later trim was reported.

The test is `test_a_trim_of_the_catalog_hides_no_lot` in `conformance/test_starts.py`, for all three clients.
