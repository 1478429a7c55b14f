# A changed `param` in Latin-1 was not refused

**Showed.** A stopped job gave the old value's answer.

**Cause.** JSON stores every byte that is not UTF-8 as the same character.

**Fix.** `job.json` also has a hash of each such parameter or path.

**Cost.** None.

**Test.** In `tests/launch`, test_damaged_records.py: `test_parameters_differ_also_in_bytes_that_are_not_utf_8`.

**Found by** a search of 074b70fd.
