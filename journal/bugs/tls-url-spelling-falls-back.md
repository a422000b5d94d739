# A TLS URL with a space or capitals let a client move to clear text

Scripts: `tls-url-spelling-falls-back`
State: fixed

A model that tested the clients found it. A client that was given `HTTPS://` URLs, or a list with a space after its comma, saved a private bid through an `http://` node once its own were down.

The dial trims a URL and ignores its scheme's case. The rule that keeps a client on TLS tested the raw text, and took such a URL for clear text.

The rule now reads the scheme as the dial does. The test is `a_client_on_tls_dials_no_plain_url`, which now tries each spelling.
