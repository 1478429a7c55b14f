# A lowered first limit printed a result of old values

**Found by.** A check of a fix.

**Showed.** A finished job's second limit was raised, and then its first lowered. The command printed a result with the old second limit, and then the right one. The log was right.

**Cause.** The earlier change stayed at its old iteration. The shorter run ended before that, and only then was the change brought forward.

**Fix.** When a job starts over, every tunable that ends a loop holds from the start. Other changes keep their places, and the command holds its lines back until they are made. We thought of releasing each line once a later iteration had ended, but the news of iterations lags behind the lines.

**Cost.** Such a command may show its lines late. The log has them at once.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_lowering_a_first_limit_after_a_second_was_raised_prints_one_result` and the next.
