# A time step of two records exchanged their fields

**Showed.** `(u, v) += dt * (v, a)` added `a.x` to `u.z`.

**Cause.** Inside a formula, a tuple of records was checked field by field, and so became a record of pairs.

**Fix.** It is a nested group wherever it stands. It pairs elements only where nothing else can be meant: as a subscript, a direction or an argument of a tuple's type, and under brackets over a generic region.

**Cost.** Newly refused: `sum((m, m * m))`, which was a pair, and after `let` one number.

**Test.** `tests/language/test_records.py`: `time_step`, `tuple_of_elements`, `reduced_tuple_of_records`, `one_sum_or_two`.

**Found by** a search of 074b70fd.
