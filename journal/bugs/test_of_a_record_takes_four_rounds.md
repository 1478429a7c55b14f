# A test of a record took four rounds

**Found by.** A search of 074b70fd.

**Showed.** Four reductions joined by `or` took four rounds an iteration, if their vector had fields over two regions.

**Cause.** A reduction left its branch only to share the pass of the last one before the test.

**Fix.** It may share the pass of any reduction of the test. And one that runs on every usual trip anyway, after `or`, `else` or a test that leaves, may have a pass of its own over a dense array.

**Cost.** Such a pass is wasted when an earlier operand decides the test.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
