# An archiver gives up on a slow bucket, and never on expired credentials

Scripts: `archive-gives-up-before-timeout`, `archive-stumbles-on-s3`
State: fixed

A model that tested against a stand-in for S3 found these. An archiver gave up on a 503 after 2 to 4 s whatever `--timeout` said, repeated `ExpiredToken` for ever, and could not start once its last part was in cold storage.

The library's count of retries and its limit on a request's time were left at their defaults, every error counted as an outage, and a start fetched the last part for its root. [The journal of archives](../archives.md) has the cures.
