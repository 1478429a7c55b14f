# A limit that was raised during a rerun printed the old result

**Found by.** A search of 16550526.

**Showed.** A finished job was stopped while it computed a lost output. With a raised limit it printed its old closing line among the new lines.

**Cause.** It no longer counted as finished, so its end was not taken back.

**Fix.** The fact `Repeated` keeps that end known. Our first try took back only the lines, and the simulator found that the change could then fall beyond the end for ever.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_limit_that_is_raised_while_a_lost_output_is_computed_takes_the_end_back`.
