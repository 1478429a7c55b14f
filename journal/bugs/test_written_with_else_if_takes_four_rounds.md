# A test written with `else if` took four rounds

**Found by.** A search of 074b70fd.

**Showed.** Four tests took four rounds if they were joined by `else`.

**Cause.** Reductions left only a branch that did nothing but compute.

**Fix.** They also leave the branch by which a loop goes on, and an `else` that is another test. Inner blocks are taken first.

**Cost.** None.

**Test.** `tests/at_scale/test_spellings_of_tests.py`.
