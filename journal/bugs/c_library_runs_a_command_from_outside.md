# The C library ran a stranger's command

**Showed.** A copy of `libtessel.so` preferred `../bin/tessel` to PATH, whoever had made it.

**Cause.** Only its being executable was tested.

**Fix.** The folder and the command must belong to the library's owner, the user or root.

**Cost.** None.

**Test.** `test_a_strangers_command_beside_a_copy_is_not_run` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
