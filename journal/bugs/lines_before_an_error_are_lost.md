# Lines before a program's error were lost if they were slow to get out

**Showed.** Under a pager, two processes printed a part of 20,001 lines that differed from run to run.

**Cause.** Another rank met the error first, waited 1.5 s, and ended the job while rank 0 still printed.

**Fix.** A failing rank names the last line that comes before its error (`Host::fails_after`). The error is passed on only when the command, or the coordinator, has that line. This covers errors that only one rank meets, too.

**Cost.** A field in the heartbeat. A resident job's rank 0 sends a few bytes for each line.

**Test.** In `tests/launch`, test_log.py: `test_a_slow_reader_gets_the_lines_before_an_error`, `test_an_error_waits_for_a_slow_rank_0`.

**Found by** the independent review of 7604032.
