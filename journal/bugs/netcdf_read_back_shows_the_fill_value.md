# A job read its own NetCDF integers back with their fill value

**Showed.** Missing cells were -9999 in the job that wrote them, and NaN in the next.

**Cause.** The staged dataset had none of the attributes that the published one keeps.

**Fix.** A staged dataset of integers that may be read back gets them, from the routine that the publisher uses.

**Cost.** One more process of the HDF5 library for such a write.

**Not chosen.** Reading from a merged copy would be right by construction, but copies the whole file for each reading.

**Test.** `test_missing_integers_are_missing_when_the_job_reads_them_back` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
