# A damaged `log.length` erased the log

**Showed.** With its last two bytes gone, a resume cut both intact copies, and ended with 0.

**Cause.** Any two numbers in it were believed.

**Fix.** It has a checksum of itself and one of the log, and `state.json` has a second copy. If both are damaged the command is refused.

**Cost.** The log is hashed when a keeper starts.

**Test.** In `tests/launch`, test_damaged_records.py: `test_the_log_is_mended`.

**Found by** a search of 074b70fd.
