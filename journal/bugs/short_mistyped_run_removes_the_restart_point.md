# A mistyped command removed the restart point

**Showed.** A run with a wrong `--set` ended at once, and the point was gone.

**Cause.** Any run that finished removed the point, also another job's.

**Fix.** A command for another job is refused, and the message names the difference.

**Cost.** To start afresh one must remove the point or choose another directory.

**Test.** In `tests/launch`, test_restart_points.py: `test_a_mistyped_command_is_refused_and_loses_nothing`.

**Found by** a search of 074b70fd.
