# Repeating an end put back an older output

**Showed.** For a while the final file had earlier values, and a stop left it so.

**Cause.** A rerun forgot what had been published.

**Fix.** It begins with the writes that still stand, so no earlier one is published over them. The refusal that guarded against a missing input here is no longer needed.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_computing_a_lost_output_again_puts_no_earlier_version_over_another`.

**Found by** a search of 074b70fd.
