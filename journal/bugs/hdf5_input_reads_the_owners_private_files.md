# An HDF5 input read the owner's private files

**Showed.** Another user's file, whose external storage named the owner's key, had the key copied into the results.

**Cause.** The library opened whatever a file named, with the owner's rights.

**Fix.** `hdf5_gate.h`. A name is followed only to a file that everybody who may have written the naming files could read himself, by the
modes and ACLs of the file and its folders. The library's `open` is replaced by one that gives it only those very files, so swapping a path
after the test gains nothing.

**Cost.** Newly refused: a file that others can write, and that names one which they cannot read. A hostile file that the user has copied is
his own, and is trusted. The sandbox does not confine code that a file might make the library run.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_strangers_file_leads_only_where_he_could_read`,
`test_a_stranger_cannot_swap_a_file_after_it_was_tested`.

**Found by** the independent review of 7604032.
