# A failed build left its report readable by all

**Showed.** When the C++ compiler failed, its messages, which quote the program's kernels, stayed in `/tmp` with mode 644.

**Cause.** The report lies beside the private folder, and was made as the umask allows.

**Fix.** It is made with mode 600.

**Cost.** None.

**Test.** `test_the_report_of_a_failed_build_is_private` in `tests/files/test_other_users.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
