# A recovery dropped the records that another program had appended to a job's NetCDF variable

**Showed.** A job wrote a variable along an unlimited dimension, another program appended to it, and a worker was killed. The job finished, and the appended records were gone.

**Cause.** Any write that a recovery repeated could shorten its variable, whoever had lengthened it.

**Fix.** The job's record lists a hash of the name and shape that each write gave its dataset. A repeated write shortens a variable only if a later write of the job's gave it its present shape. Otherwise it is refused, and changes nothing.

**Cost.** A number in the record and in each delivery. Such a job ends with an error. Others may add datasets to a job's file, but not change the job's own.

**Test.** `tests/files/test_deliveries.py`: `test_but_drops_no_records_that_another_has_appended_to_it`.

**Found by** a tester of the fix of [recovery_refuses_a_grown_netcdf_variable](recovery_refuses_a_grown_netcdf_variable.md).
