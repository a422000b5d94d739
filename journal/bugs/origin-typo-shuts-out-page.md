# Entries of `clients.origins` that could never match were taken in silence

Scripts: `origin-typo-shuts-out-page`
State: fixed

A model found this while it tried the product as an operator would. Entries were compared with the `Origin` header byte by byte.

Each is now parsed as a browser parses a URL, which settles letter case, default ports, paths and international names. One with no scheme or with a wildcard stops the start, and `node init`. The test is `an_entry_matches_its_page_or_is_refused`.
