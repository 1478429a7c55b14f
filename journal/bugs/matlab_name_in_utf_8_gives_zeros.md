# MATLAB name in utf 8 gives zeros

**Showed.** A file's only variable was read as zeros if its name was tagged as UTF-8.

**Cause.** matio skips such a name, and then looks for the values in the wrong place. An earlier comparison asked for it by name, and so saw only a refusal.

**Fix.** A variable without a name is refused.

**Cost.** None.

**Test.** `test_a_variable_whose_name_is_utf_8_is_not_read_as_zeros` in `tests/files/test_matlab.py`.

**Found by** a comparison with SciPy on its sample files.
