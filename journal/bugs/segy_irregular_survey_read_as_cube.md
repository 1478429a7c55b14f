# An irregular survey was read as a cube

**Showed.** Traces landed in the wrong places, where segyio refuses the file.

**Cause.** The shape was guessed from the first traces.

**Fix.** Line numbers must be distinct, and each process tests those of every trace that it reads.

**Cost.** One more small read for each trace. Newly refused: a cube with a trace out of place, even if segyio does not notice.

**Test.** `tests/files/test_segy.py`: `test_an_irregular_survey_is_no_cube`.

**Found by** the independent review of 7604032.
