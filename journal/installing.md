# Checking that it installs

`.ci/install` installs from a git URL and from packaged crates, and runs the first example with each binary. Both work, as debug builds.

Its first run passed and proved nothing about git. To save time it shared a target folder with a checkout, and `cargo install --git` finished in 8 s without compiling a crate:
it had installed the checkout's older binary. The time gave it away. The script now cleans the workspace's own crates first, and demands to see `keelway` compiled, which took 2 min.

The packages are unpacked and tied together with `[patch]`, after the source is deleted, so a file that a package leaves out fails the build. No registry is involved.

A package does not carry the workspace's profiles. So an install from a registry would build without thin LTO and without the single codegen unit for signature arithmetic,
and may be slower than one from git. That was not measured. The script passes the profiles in, only so that it can reuse compiled dependencies.
