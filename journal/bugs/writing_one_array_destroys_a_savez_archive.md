# Writing one array destroyed the others of an .npz

**Showed.** Updating `vp` in a `model.npz` from `numpy.savez` removed `vs` and `rho`.

**Cause.** An `.npz` output is one sparse matrix, and nothing looked at the file that it replaced.

**Fix.** The write is refused: before the work if the top level names the file, at the statement otherwise, and last by the publisher. See [what a write keeps](../what-a-write-keeps.md).

**Cost.** Such an archive cannot be updated; an HDF5 file can.

**Test.** `test_its_own_library_finds_the_new_values_and_all_else_unchanged` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
