# A raised number on one machine gave the old result

**Found by.** A check of a fix.

**Showed.** A finished job's `each` got no more members, and a step of `1 / n` stayed as it was. The status was 0.

**Cause.** To let [a raised limit go on](finished_job_on_one_machine_starts_over.md), we took any larger `int` that ends the last loop. We knew that this was only approximate, and wrongly thought it harmless.

**Fix.** The job goes on only where that must give a fresh run's result: the tunable is the last loop's upper end, and has no earlier use. Without a point, every value holds from the start.

**Cost.** A raised limit of a library's solver, or of a `while`, still starts from the beginning on one machine.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_on_one_machine_any_other_raised_number_holds_from_the_start`.
