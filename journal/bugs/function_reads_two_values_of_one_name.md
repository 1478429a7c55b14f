# A function read two values of one name

**Showed.** If a file hid an imported name after a function that uses it had been called, a call made once still read the import's, but one for each element, or with other types, read the file's own.

**Cause.** A function is checked again for each way of calling it, with the names visible by then.

**Fix.** A name that is not local keeps what it was first found to mean (`first_meaning` in `front/check/names.cpp`).

**Cost.** None.

**Test.** `tests/language/functions/name_hidden_after_the_first_call.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
