# A recovery ended a job that lengthens a NetCDF variable, if anybody had added to the file

**Showed.** A job wrote a growing history along an unlimited dimension, another program added a variable, and a worker was killed. The job ended with status 1, "misfit has dimensions of the shape (15,) ... but this array has (5,)",
and so did each attempt to resume it.

**Cause.** To keep what others added, repeated writes build on the file as it is. That had the lost iterations' length, and a variable may only grow.

**Fix.** A job numbers its writes to each file, and its record lists the numbers. A write that has been made before may shorten its variable, which the later ones lengthen again. Any other is refused as before.

**Cost.** A number in the record, in the checkpoint for each file, and in each delivery. While the job catches up, a variable may be shorter than its dimension, which NetCDF allows.

**Test.** `tests/files/test_deliveries.py`: `test_a_recovery_repeats_the_shorter_writes_of_a_variable_that_has_grown`.

**Found by** a tester of clients and connectors.
