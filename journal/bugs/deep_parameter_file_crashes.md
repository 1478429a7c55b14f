# A deeply nested parameter file crashed

**Showed.** A `--params` file with 200,000 open brackets ended `tessel` with SIGSEGV.

**Cause.** Turning a value back into text recurses.

**Fix.** The parser refuses more than 100 levels.

**Cost.** None.

**Test.** `tests/launch/test_command_line.py`.

**Found by** the independent review of 7604032.
