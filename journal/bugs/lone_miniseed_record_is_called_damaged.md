# Lone miniSEED record is called damaged

**Showed.** One record that does not state its length was refused.

**Cause.** The last such record took its length from the one before.

**Fix.** Without one before, it ends with the file, if that leaves a power of two.

**Cost.** None.

**Test.** `test_a_lone_record_need_not_state_its_length` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
