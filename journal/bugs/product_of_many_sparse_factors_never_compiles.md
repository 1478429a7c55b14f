# A product of many sparse factors never compiled

**Found by.** A search of 074b70fd.

**Showed.** Each factor such as `(u - 3 * v)` doubled the time to compile.

**Cause.** `of_product` found each operand's pattern twice.

**Fix.** It finds each once.

**Cost.** None.

**Test.** `tests/runtime/test_runaway_work.py`.
