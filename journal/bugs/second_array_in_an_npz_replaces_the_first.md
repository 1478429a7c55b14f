# A second array took the place of the first in an .npz

**Showed.** After `vp` and `vs` were written to `model.npz`, both read back as `vs`.

**Cause.** The file holds one matrix, without a name.

**Fix.** A job that writes two differently named arrays to one `.npz` is refused. The name is kept with the write, so a resumed job knows it.

**Cost.** A program that overwrote one `.npz` under two names must use one, also if one is a function's parameter. Sparing parameters would let `fn save(vp, vs)` lose an array.

**Left as it is.** A later run replaces the matrix, as it would a `.npy`. Storing the name in the file would refuse every rerun after a variable was renamed.

**Test.** `test_a_second_array_does_not_take_the_place_of_the_first_in_an_npz` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
