# Packages, and Bellows inside another project

## The problem

The only way in was to build from a checkout, with root for 26 Debian packages. A program that was built against the
installation still needed nine `find_package` calls to succeed, though the public headers include only the standard library.
FetchContent failed with the tutorial's own target name, `heat`. Renamed, it compiled 369 files where 283 were needed, and the runtime's with no `-O`.

## How a program gets the runtime's libraries

The runtime is static, so a program links what it uses.

| Option | Verdict |
|---|---|
| `find_dependency` for each, as before | A second list to keep. An archive would have to bring each library's headers and CMake files. On a machine with conda or modules, it may find another Protobuf than the runtime was compiled for |
| Link them all statically | Not tried. A patch to TLS would mean building every program again |
| One shared runtime | Not tried. The runtime stands in for functions of the C library, and that would have to be worked out again |
| **Name the files, such as `-l:libfmt.so.9`, and search `lib/bellows` first** | Chosen. One link line serves a plain installation, the .deb, the archive and conda, and needs no development package |

`cmake/Dependencies.cmake` derives that line from the layers. `dpkg-shlibdeps` reads the .deb's dependencies from the programs, and `ldd` the archive's contents.
Only what is needed to *build* is listed by hand, once for Debian and once for conda, whose names differ.

## Other choices

- **etcd** is in the archive, and is found beside `bellows`. The .deb depends on Debian's, which gets security updates, but also starts a service that nobody needs.
- **The archive leaves out glibc and libstdc++.** They must match the machine's loader and the user's compiler.
- **Nothing is stripped,** since a crash's report names functions and lines. The .deb has 43 MB, the archive 64 and the conda package 38.
- **conda, and not Spack,** because conda-forge has every dependency built but two. libsegyio [is no longer used](input-labels.md). libbacktrace became optional.
  The recipe holds Protobuf, fmt, Asio and GCC to the versions that the tests use. It gets HDF5 2.2, where Debian has 1.10.
- **Inside another project,** only the libraries and the command are built. Kestrel and the rules for installing are switches.

## What was run

Each package was installed in a fresh minimal Debian 12 root. An ordinary user then ran Kestrel on two nodes, and built and ran the tutorial's program.
All gave the same digests. The archive ran Kestrel before anything else was installed there. In such a root, a fresh clone also ran `./run demo`.

The tests do what is cheap. `package` makes both packages in 25 core-seconds, and checks that nothing in the archive resolves to the machine's libraries.
`fetch` reads the commands of a project that includes Bellows, in 3 s, and does not run them. By hand, the tutorial's program was built that way in 24 core-minutes, and gave its usual digest alone and on two nodes. Nothing builds the conda recipe regularly.
