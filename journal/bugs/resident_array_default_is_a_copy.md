# In a resident job an array's default was a copy

**Showed.** With `fn step(inout u: [R] f64 = model)`, `job.step()` succeeded and left `model` as it was. A default also lost its border and the word `sparse`.

**Cause.** The driver declared an array for each parameter, filled it from the caller or from the default, and always passed that.

**Fix.** Where a copy would differ, the driver has variants of the call that pass the default itself, and each request takes the one that fits.

**Cost.** A function with one, two or three such parameters is compiled 2, 4 or 8 times. With more it is compiled twice, and a call that gives only some of them is refused.

**Test.** `tests/python/test_exact_results.py`: `test_an_inout_default_is_changed_itself` and `test_a_default_keeps_its_border_and_the_word_sparse`.

**Found by** a tester of the callers and file formats.
