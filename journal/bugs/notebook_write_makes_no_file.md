# Notebook write makes no file

**Showed.** A cell's `write m to "results/model.npy"` left neither a file nor a variable, and `"depth.npy"` replaced the notebook's `depth`.

**Cause.** Every `.npy` file was loaded, deleted and pushed under its path.

**Fix.** Only outputs are. The rest is kept as other formats are.

**Cost.** A cell that used `write` to set a variable needs `output`.

**Test.** `test_what_a_cell_writes_to_a_path_stays_a_file` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
