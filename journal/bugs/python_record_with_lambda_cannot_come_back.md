# A record with a field called `lambda` could not be passed back from Python

**Showed.** `job.modulus(job.guess())` was refused: "expected records with the fields (lambda, mu), but found ... (_0, mu)".

**Cause.** A named tuple renames a field that is a keyword or begins with an underscore, and arguments take their names from `_asdict`.

**Fix.** The `_asdict` of a returned record gives the program's names.

**Cost.** None.

**Test.** `tests/python/test_resident.py`: `test_a_record_comes_back_whatever_python_thinks_of_its_fields_names`.

**Found by** a tester of the callers and file formats.
