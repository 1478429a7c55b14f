# Python station names in params are garbled

**Showed.** Bytes in a list became `b'ANMO'`, `x,y` two names, and a list for a `string` its spelling.

**Cause.** Only the outermost value was tested, and nothing was quoted.

**Fix.** Each item is tested, and quoted if need be. A list for a `string` is refused.

**Cost.** A list among the parameters costs one more check of the program.

**Test.** `test_strings_among_parameters_arrive_whole` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
