# A member that converted many files took quadratic time

**Showed.** 3,000 days took over a minute in an `each`.

**Cause.** Each reading resolved the paths of all the member's earlier writes again.

**Fix.** Each write enters [the table](../one-table-of-writes.md) once.

**Cost.** None.

**Test.** `test_a_member_resolves_a_bounded_number_of_paths_for_each_file` in `tests/files/test_what_a_path_means.py`, which counts system calls.

**Found by** a search of 074b70fd.
