# A run from the start needed twice the scratch

**Found by.** A search of 16550526.

**Showed.** A finished job that had to run from the start again paused for lack of room, on disks that had held it before.

**Cause.** It gets a new name, and nothing removed the stores of its earlier ones.

**Fix.** A node removes those when it starts, unless another node still has them.

**Cost.** None.

**Test.** `test_a_run_from_the_start_takes_the_place_of_its_earlier_store` in `tests/launch/test_copies_and_stores.py`.
