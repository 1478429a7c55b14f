# Table rounds long event numbers

**Showed.** Two event numbers of 17 digits became one `f64`.

**Cause.** Digits were tested only for `f32`.

**Fix.** An integer that is spelt out must be exact, in Matrix Market too. Beyond 2^64, where seismic moments lie, zeros at the end claim nothing.

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "long integers" and after.

**Found by** a search of 074b70fd.
