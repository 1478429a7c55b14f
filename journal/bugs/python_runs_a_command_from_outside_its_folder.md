# Python ran a stranger's command

**Showed.** A package in `/scratch/alice` preferred `/scratch/build/bin/tessel` to PATH.

**Cause.** It took whatever lay where a clone or an installation would have the command.

**Fix.** `command.companion` takes such a file only if each step to it belongs to the package's owner, the user or root. `libtessel.so` is found in the same
way.

**Cost.** None.

**Test.** `test_a_strangers_command_beside_a_copy_is_not_run` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
