# miniSEED called SAC is not told by its contents

**Showed.** miniSEED called trace.sac was refused as faulty SAC.

**Cause.** A known ending was trusted before miniSEED, SAC and MATLAB were tried.

**Fix.** They are tried first. Under the ending of a format without a mark, miniSEED needs its six digits.

**Cost.** None.

**Test.** `test_seismograms_are_told_by_their_contents` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
