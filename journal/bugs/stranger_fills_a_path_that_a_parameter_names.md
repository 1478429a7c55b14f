# A stranger's input was read at a free path that a parameter named

**Showed.** With `input x: ... from "{folder}/x.npy"`, the file that another user had put at that path on a machine's own disk chose the answer.

**Cause.** [The list of guests](stranger_fills_a_free_path_on_a_machine.md) covered only the text of a path before its first value.

**Fix.** If that value is a string, it covers every string that the program has or is given.

**Cost.** A few more looks at paths when a job is submitted.

**Test.** `test_a_path_that_is_free_on_a_machines_own_disk_is_not_his_to_fill` in `tests/files/test_other_users.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
