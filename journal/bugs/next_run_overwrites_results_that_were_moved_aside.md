# On NFS, the next run overwrote results that had been moved aside

**Showed.** After `mv out first` on one machine, a run on another with `--output out` wrote into `first`.

**Cause.** The client had cached the name `out`. Opening the folder renews what is in it, but not its own name.

**Fix.** `look_afresh` asks the server about every step of the path. See [fresh names](../fresh-names.md).

**Cost.** A request for each step, several times for each file.

**Test.** `tests/nfs/test_names_on_nfs.py`.

**Found by** a search of 074b70fd.
