# A count with a leading zero was octal

**Showed.** `-n 010` ran on 8 processes.

**Cause.** CLI11 reads integers as C does.

**Fix.** Every option that is an integer loses its leading zeros first.

**Cost.** None.

**Test.** `tests/launch/test_command_line.py`.

**Found by** the independent review of 7604032.
