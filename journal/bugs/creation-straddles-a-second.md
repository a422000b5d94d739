# A test of the console sees a public namespace with no name

Scripts: none
State: fixed

Repeating the console's tests on a loaded host found it, in one run of about ten. "Bursts are plotted…" saw its namespace listed once with no name.

From reading, `ns create --public` writes two entries, and the namespace is private until the second. If a second of the clock ends between them, the first of those seconds rightly has no name. The test now writes until the name is listed, and only then collects names, as strictly as before. Nothing in the product changed.
