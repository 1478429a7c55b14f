# A relative library was found in each node's directory

**Showed.** Over ssh, `./scale.so` was an old build in the home directory.

**Cause.** The path reached `dlopen` as it was written.

**Fix.** The checker makes it absolute, where the job is submitted.

**Cost.** None.

**Test.** `test_a_relative_path_starts_from_the_submitters_directory` in `tests/runtime/test_extern_libraries.py`.

**Found by** the independent review of 7604032.
