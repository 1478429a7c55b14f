# A write through a linked group ruined two files

**Showed.** The linked file's dataset was zeroed, and unrelated data in the named file overwritten.

**Cause.** The library followed the external link and changed the other file in place; its offset was then used in the draft.

**Fix.** A name that leads through an external link is refused. Besides, the gate (`hdf5_gate.h`) lets the library open no file for writing
but the draft.

**Cost.** Newly refused: a dataset in a group that is an external link. The message names the file to write to.

**Test.** `tests/files/test_hdf5.py`: `test_a_write_never_changes_a_linked_file`.

**Found by** the independent review of 7604032.
