# A C caller got a record as one with other fields

**Showed.** `tessel_get` copied records of `(x, y)` into an array that was described as `(y, x)`, or as integers, with status 0.

**Cause.** Only the sizes were compared.

**Fix.** A description, if one is given, must be the result's, but for spaces, quotes and marks of the native byte order.

**Cost.** A description that spells a type otherwise, as `float64` for `f8`, is now refused.

**Test.** `tests/python/test_resident.py`: `test_c_does_not_get_a_record_as_one_with_other_fields`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
