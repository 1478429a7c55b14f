# Cached kernels outlived a wrong compiler

**Found by.** A search of 074b70fd.

**Showed.** One run with a `TESSEL_CXX` that defaults to fast math gave wrong sums, and so did every later run with plain `g++`.

**Cause.** Only `$CXX` was examined, and the cache's key leaves the compiler out, on the ground that all give the same bits.

**Fix.** Kernels are built with `-fno-fast-math`, which undoes such a default. Since flags are in the key, that also retires every entry of 0.2.0. And before anything is cached, the compiler builds a few formulas, which are run (`compiler/arithmetic_probe`). One that reorders, fuses, or assumes away NaN or -0 is refused.

**Not chosen.** Putting the compiler in the key would leave the first run wrong, and a cached program would need a compiler. Macros do not show `-ffp-contract=fast`. A probe for `-fsingle-precision-constant` was written and removed: the kernels' headers do not compile under it.

**Cost.** One more small compilation in each build that misses the cache.

**Test.** `test_a_compiler_that_defaults_to_fast_math_gives_exact_results` and `test_one_that_insists_on_it_is_refused_and_caches_nothing` in `tests/compiler/test_toolchains.py`.
