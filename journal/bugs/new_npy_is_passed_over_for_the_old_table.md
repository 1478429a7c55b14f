# On NFS, a new .npy was passed over for the old table

**Showed.** `input speed` read `speed.csv`, although another machine had added `speed.npy`.

**Cause.** The earlier run had tried each ending, and the client had cached their absence.

**Fix.** `look_afresh` asks the server about every step of the path. See [fresh names](../fresh-names.md).

**Cost.** A request for each step, several times for each file.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
