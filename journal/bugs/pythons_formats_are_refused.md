# Some of Python's formats were refused

**Found by.** A search of 074b70fd, as a lead.

**Showed.** `{x:,}` was an error, though the manual promised Python's formats. `{100.0:.3}` and `{nan:08.2f}` differ from Python's too.

**Cause.** Every format went to fmt, which lacks `,`, `_`, `%` and `=`.

**Fix.** `format_value.cpp` adds those four. The two that differ stay as fmt has them, since programs already print them, and the manual names them.

**Cost.** None for other formats.

**Test.** `tests/language/test_formats_and_lists.py` compares 112 cases with Python.
