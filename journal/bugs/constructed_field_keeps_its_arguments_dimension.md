# A constructed field kept its argument's dimension

**Showed.** After `Taper(x = ramp, z = ramp)`, the field declared over `Z` was read along `X`.

**Cause.** The constructor was checked as a function, whose parameters are its arguments under other names. So a field also kept its argument's border and storage, and a field called `n` hid the `param` in a later field's type.

**Fix.** The constructor uses the record's type, as a declaration does, and copies an array unless it has exactly that type.

**Cost.** A copy for an argument of another type. A field that declares no border no longer has one by accident.

**Test.** `tests/language/test_records.py`: `constructed_dimension`, `constructed_storage`, `field_named_as_a_param`.

**Found by** a search of 074b70fd.
