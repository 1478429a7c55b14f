# Starting on an old system

**Problem.** The tarball needed glibc 2.36, and most clusters have 2.28. Building on the oldest system is the usual cure, but Tessel needs C++20 and some twenty of Debian 12's libraries.

| Option | |
|---|---|
| Build everything in an old root | A second toolchain, and HDF5, UCX and the rest from source |
| Link statically | Kernels, `extern` libraries and HDF5 are loaded with `dlopen` |
| Rewrite symbol versions, and supply what is missing | Must be done again for each of 50 libraries whenever one changes |
| **Bring glibc, and start through its loader** (chosen) | 4 MB, and a launcher of ten lines |

The launcher uses the system's glibc when that is new enough, since a user's library may need a *newer* one than ours. Otherwise nothing of the system's C library is loaded, which `tests/install` checks in
the processes' maps, so its version cannot matter. `libtessel.so` is different: it lives in the caller's process, so it is C, and a test holds its symbols to 2.28.

It was run in a Debian 11 root (glibc 2.31, g++ 10, Python 3.9), from the wheel and from the tarball, with two simulated machines, HDF5, an `extern` and a resident job. Debian 10, which has 2.28, is no longer
on Debian's mirrors, so **2.28 itself is untried**.

**Compilers.** The kernels include no C++ library header, so little stood in the way of g++ 10 and 11: the names of the processor levels, two builtins and three flags. Thirty-six programs, the main job among them, gave the same bytes
with g++ 10, 11 and 12 and clang++ 14. Clang first crashed in the main job, because it ignores an alignment that is lowered in a `using` alias. g++ 11 and Clang are in the tests; g++ 10 is not in Debian 12, and broke twice within an hour by a newer builtin, so a test now looks for those.
