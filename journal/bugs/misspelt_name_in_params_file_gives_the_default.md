# A misspelt name in `--params` gave the default

**Found by.** A search of 074b70fd.

**Showed.** With `{"Damping": 0.1}`, a program ran with its default damping, and said nothing.

**Cause.** Only the names of `--set` were checked.

**Fix.** A name that the program lacks is refused while any parameter is left at its default, unless `--shared-params` is given.

**Cost.** A file that several programs share may need that option.

**Test.** `tests/launch/test_parameter_files.py`.
