# The compiler was taken from a guessed place

**Showed.** A copy of the command in `/scratch/alice` ran a stranger's `/scratch/libexec/tessel/g++`.

**Cause.** `find_program` looked beside the command and in `../libexec/tessel`, where nothing is ever installed, and in relative entries of `PATH`.

**Fix.** It looks only in the absolute entries of `PATH`, then in `/usr/bin` and `/bin`.

**Cost.** A compiler beside the command must be on `PATH` or in `TESSEL_CXX`.

**Test.** `test_no_compiler_is_taken_from_a_guessed_place` in `tests/compiler/test_cache.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
