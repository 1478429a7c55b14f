# A changed library was not noticed if its path led through a link and up

**Showed.** With `from "bin/../lib.so"`, where `bin` is a link, the job resumed or showed its old results after the library had been rebuilt. A search path such as `$ORIGIN/../lib` has that form too.

**Cause.** The path was shortened by its text before the file was hashed, so it named another file, or none.

**Fix.** It is left as the loader gives it.

**Cost.** None.

**Test.** `tests/files/test_inputs_by_contents.py`: `test_a_library_is_known_also_by_a_path_through_a_link_and_up`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
