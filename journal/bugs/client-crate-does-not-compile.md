# A new program that used the Rust client did not compile

Scripts: none
State: fixed

`.ci/install` found it. Keelway pins its Commonware crates to one release, but those accept any later release of their own macro crates. Once one came out, a build without Keelway's lock file failed in `commonware-utils`. Every program that adds `keelway-client` is such a build.

`keelway-format` now pins those four crates too.
