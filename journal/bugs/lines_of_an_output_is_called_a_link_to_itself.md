# lines of an output was called a link to itself

**Showed.** On two machines the refusal said "it is a link to good.txt".

**Cause.** `lines` first looked for the job's copy, which is kept only for a `read`.

**Fix.** It is refused as soon as the table says that the job wrote the file.

**Cost.** None.

**A first fix** passed the reproducer, but said "it is not on machine0" when the file was still unpublished. The test caught that.

**Test.** `test_lines_of_an_output_is_refused_in_its_own_words` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
