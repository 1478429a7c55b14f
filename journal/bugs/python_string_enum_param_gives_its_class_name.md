# A parameter from a Python enumeration was its name

**Found by.** A search.

**Showed.** `Method.CG`, a `str` that equals `"cg"`, set the parameter to `Method.CG`.

**Cause.** Values were spelt with `str`, which an `Enum` overrides.

**Fix.** A member that is a `str` stands for its value. At first every member did, and a check found that one which prints its name then gave its number.

**Cost.** None.

**Test.** `test_a_member_of_an_enumeration_is_its_value` in `tests/python/test_given_values.py`.
