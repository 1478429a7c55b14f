# On NFS, runs that added to one HDF5 file lost datasets

**Showed.** Runs on four machines ended with 0, and some of their datasets were in no file. Others failed with a stale handle.

**Cause.** A waiter locked a `.turn` file that its holder had removed, and the cached name said that it was still current. The HDF5 file's cached name led to the old file too. Any error in locking, even a stale handle, counted as "there are no locks".

**Fix.** Both names are looked up afresh. Where locks do not reach other machines, the turn belongs to whoever made its file. A new HDF5 file is put in place by a link, which replaces nothing. See [fresh names](../fresh-names.md).

**Cost.** Under `nolock`, a run that is killed in its turn delays the next by a minute.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
