# Checking that it installs

`.ci/install` installs from a git URL and from packaged crates, and runs the first example with each binary. Both work, as debug builds.

Its first run passed and proved nothing about git. To save time it shared a target folder with a checkout, and `cargo install --git` finished in 8 s without compiling a crate:
it had installed the checkout's older binary. The time gave it away. The script now cleans the workspace's own crates first, and demands to see `keelway` compiled, which took 2 min.

The packages are unpacked and tied together with `[patch]`, after the source is deleted, so a file that a package leaves out fails the build. No registry is involved.

A package does not carry the workspace's profiles. So an install from a registry would build without thin LTO and without the single codegen unit for signature arithmetic,
and may be slower than one from git. That was not measured. The script passes the profiles in, only so that it can reuse compiled dependencies.

## The three packages

`deploy/packages` builds the stripped binary, the wheel and the tarball. The wheel's manylinux tag follows the machine that builds it. An older tag would need a cross linker or a container, and neither was tried.

npm can install from a git URL because the package compiles itself in `prepare`, which such an install runs. I expected `#path:sdk/typescript` to do the rest. npm 11.19 reads the manifest there, but drops the folder when it pins the commit, and then looks for one at the root. So there is a second manifest at the root, which `deploy/check` compares with the first.
