# A Python enumeration that prints its name gave its number

**Found by.** A check of [a fix](python_string_enum_param_gives_its_class_name.md).

**Showed.** A parameter that had been "S" was "2".

**Cause.** That fix let every member stand for its value.

**Fix.** Only a member that is a `str` does.

**Cost.** None.

**Test.** `test_one_that_is_no_string_is_spelt_as_it_prints` in `tests/python/test_given_values.py`.
