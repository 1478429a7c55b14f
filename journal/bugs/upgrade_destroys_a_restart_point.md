# An upgrade destroyed a restart point

**Showed.** A later build started a stopped job on one machine from the beginning.

**Cause.** Such a job kept no build, and a point of another build was dropped.

**Fix.** It keeps its build from its first point on, and `run` is handed over to that. Without the build the command is refused.

**Cost.** One copy of the program for each build.

**Test.** In `tests/launch`, test_one_machine.py: `test_another_build_hands_it_over_or_leaves_it_alone`.

**Found by** a search of 074b70fd.
