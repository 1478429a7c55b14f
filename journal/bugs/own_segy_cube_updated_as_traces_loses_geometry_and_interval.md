# Tessel's own SEG-Y cube lost its headers when it was updated as traces

**Found by.** A search.

**Showed.** Its 4 by 5 line numbers became 1 by 20, and its interval 0.

**Cause.** Tessel's own headers were kept only for the very same shape.

**Fix.** They are kept for the cube's traces too, and for a shape in which the job has read the file.

**Cost.** None.

**Test.** `test_later_writes_keep_the_headers_of_tessels_own_segy_files` in `tests/files/test_updates_in_place.py`.
