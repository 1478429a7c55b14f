# A resident job ignored a given input

**Showed.** An input declared `from "file"` accepted a value, and read the file.

**Cause.** Only inputs without a path were looked for among the caller's.

**Fix.** `take_given_inputs` points such an input, and the sizes that it decides, at the caller's value.

**Cost.** None.

**Test.** `test_a_given_input_takes_the_place_of_its_file` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
