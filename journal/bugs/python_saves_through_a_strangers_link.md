# Python saved a job's inputs through another user's link

**Showed.** With `job=` below his link, `tessel.run` made folders and wrote files wherever that led, before the command refused the link.

**Cause.** The package tested only the last step of the path.

**Fix.** It tests every link on the way, before it makes anything.

**Cost.** With `interpret=True` such a path is now refused too.

**Test.** `tests/python/test_exact_results.py`: `test_nothing_is_saved_through_a_strangers_link_above_the_job`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
