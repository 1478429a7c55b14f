# A tuple on a square grid turned a depth profile sideways

**Showed.** With `X = [0..n]` and `Z = [0..n]`, after `let (taper, speed) = (along_x, along_z)`, `speed` was read along x.

**Cause.** Equal bounds counted as one region, whatever the declarations.

**Fix.** Different names are different regions (`tuples.cpp`). A pattern also keeps an array without a name from taking one.

**Cost.** `print` or `sum` of such a tuple now asks for its type, as it did for two `param`s of one value.

**Test.** `tests/language/test_records.py`: `profiles`, `profile_without_a_name`.

**Found by** a search of 074b70fd.
