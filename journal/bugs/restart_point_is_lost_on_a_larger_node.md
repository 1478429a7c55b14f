# More cores destroyed a restart point

**Showed.** A Slurm job whose next allocation had more cores started from the beginning.

**Cause.** Its tiles came from the new allocation, so the point's terms differed.

**Fix.** A job with a point keeps its tiles and processes.

**Cost.** It leaves the extra cores idle, unless it began with more `--tiles`.

**Test.** In `tests/launch`, test_one_machine.py: `test_it_keeps_its_tiles_on_more_cores`.

**Found by** a search of 074b70fd.
