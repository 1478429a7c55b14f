# A job that ended by its program's error did not name an overwritten output

**Showed.** Another program overwrote an early output, and an `assert` failed later. The message was only about that, so the file passed for the job's.

**Cause.** Only a finished job [looked for overwritten outputs](overwritten_output_is_not_noticed.md).

**Fix.** So does one that ends by its program's error. It keeps its status. One that crashes does not, since a crash may come between a write and its report.

**Cost.** The outputs are read once before the error is shown.

**Test.** `tests/files/test_deliveries.py`: `test_a_job_that_ends_with_an_error_names_an_output_that_was_overwritten`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
