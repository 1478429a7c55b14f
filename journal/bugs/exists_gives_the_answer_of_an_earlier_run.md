# On NFS, exists gave an earlier run's answer

**Showed.** A file that another machine had added before the run was not found.

**Cause.** The client had cached the name's absence.

**Fix.** `look_afresh` asks the server about every step of the path. See [fresh names](../fresh-names.md).

**Cost.** A request for each step, several times for each file.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
