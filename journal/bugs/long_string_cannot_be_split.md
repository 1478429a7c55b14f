# A long string could not be split

**Found by.** A search of 074b70fd, as a lead.

**Showed.** A string holds 511 bytes, but `split` failed on one of 509.

**Cause.** A list is kept as its recipe, in as many bytes as a string. That held a header and the separator as well as the text.

**Fix.** If that does not fit, each item follows one byte that the text lacks, which takes at most 512. A larger type would have changed the frames of stored jobs.

**Cost.** A second spelling of the recipe.

**Test.** `tests/language/test_formats_and_lists.py`.
