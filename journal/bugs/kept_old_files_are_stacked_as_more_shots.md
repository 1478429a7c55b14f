# Kept old files were stacked as more shots

**Showed.** A second run over `glob("shot*.h5")` gave twice the sum.

**Cause.** `shot1.replaced-*.h5` matches that pattern.

**Fix.** Wildcards pass over such a name unless the pattern spells `replaced`.

**Cost.** None. Other programs still see those files, which keep their ending so that they open.

**Test.** `test_glob_passes_over_tessels_own_files_unless_it_names_them` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
