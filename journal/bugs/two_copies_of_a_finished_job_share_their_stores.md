# Two copies of a finished job shared their stores

**Showed.** Each ran from the start with its own value, and one ended with the other's.

**Cause.** Both counted one more restart, and so got the same name.

**Fix.** [A copy is refused](copied_job_directory_takes_over_the_original.md), finished or not.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_copy_of_the_directory_is_refused_while_the_original_is_there`.

**Found by** a search of 074b70fd.
