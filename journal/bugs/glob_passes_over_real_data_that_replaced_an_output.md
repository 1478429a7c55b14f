# `glob` passed over real data that had replaced an output

**Found by.** A check of a fix.

**Showed.** A job wrote a stand-in for a missing day. The real file was copied over it, and the rerun hid that file from `glob` and overwrote it, with status 0.

**Cause.** [A file in a result's place](../own-results.md) counted as that result. That is safe for refusing a run, but not for passing over the file.

**Fix.** A file is passed over only if it has values that the job wrote. With others it may be new data, or a result that was edited, so the run is refused. A finished job with checkpoints overwrote such a file too, and is now refused likewise.

**Cost.** To compute a damaged output again, you must first move it away if one of the job's patterns matches it. A rerun reads those outputs.

**Test.** `test_real_data_in_place_of_a_stand_in_is_not_passed_over` in `tests/launch/test_own_results.py`.
