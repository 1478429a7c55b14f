# The interpreter read an input for the program's own file

**Showed.** After `write m to "m.npy"`, `read m from "./m.npy"` gave the old input under `--interpret`.

**Cause.** Paths were compared as text.

**Fix.** They are compared by `files::entry_of`, as the workers do.

**Cost.** None.

**Test.** `tests/files/test_replacing.py`: `test_what_was_written_is_read_back_by_any_spelling`.

**Found by** the independent review of 7604032.
