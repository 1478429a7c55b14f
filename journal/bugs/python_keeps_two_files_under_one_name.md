# Python kept `m.h5` and `../m.h5` under one name

**Showed.** `tessel.run` moved both to one path, so one was lost, and `files` showed the other twice.

**Cause.** The leading `../` was dropped.

**Fix.** If a name has one, the folder of kept files has both levels.

**Cost.** The others are then in its `outputs`.

**Test.** `tests/python/test_exact_results.py`: `test_kept_files_of_one_name_do_not_replace_each_other`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
