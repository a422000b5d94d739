# A gathered write was saved again under `?id=`

Scripts: none
State: fixed

A model that tested 0.6.0 found it. The ID of a gathered write ends in `+N`, and a query reads `+` as a space. So a retry that pasted the ID into the URL had a new name, and was saved a second time.

The proxy now reads such an ID with its plus. Every other ID keeps the space, since writes are stored under those names, and form encoders write a space so.

The test is `test_a_gathered_writes_id_keeps_its_plus_in_a_query`. It costs nothing.
