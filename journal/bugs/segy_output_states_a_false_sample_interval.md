# Every SEG-Y output claimed 4 ms

**Showed.** An arrival at 20 ms was found at 160.

**Cause.** An array has no interval, so one was made up.

**Fix.** A new file states 0, for unknown, or what its path gives, as in `:dt=500`. A file that is replaced keeps its own, unless 0.2.0 made that up.

**Cost.** A viewer that needs an interval needs `dt=`. segyio itself falls back on 4 ms when it finds 0.

**Not chosen.** Taking the interval of a SEG-Y input would be false after resampling or migration.

**Test.** `test_a_new_segy_file_states_only_an_interval_that_it_was_given` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
