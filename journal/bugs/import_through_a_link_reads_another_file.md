# An import through a link read another file

**Showed.** If the program's folder was a symbolic link, a file imported with `..` took its own imports from the wrong folder.

**Cause.** Its path was shortened as text, which drops `link/..`.

**Fix.** The short path is kept only if it names the same folder.

**Cost.** None.

**Test.** `tests/language/test_program_texts.py`.

**Found by** the independent review of 7604032.
