# On NFS, the next run read a dataset that had been replaced

**Showed.** One run replaced `survey.h5:speed`. The next, on another machine, read the old values.

**Cause.** We believed that opening a file makes NFS ask its server. It asks about the file, not the name, and the old file lived on as `survey.replaced-*.h5`.

**Fix.** `look_afresh` asks the server about every step of the path. See [fresh names](../fresh-names.md).

**Cost.** A request for each step, several times for each file.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
