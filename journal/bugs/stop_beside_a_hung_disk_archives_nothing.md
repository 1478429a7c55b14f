# A stop beside a hung disk archived nothing

**Showed.** One machine's scratch was frozen. The stop took over two minutes, and the archive stayed empty.

**Cause.** After a minute the leader committed the earlier save again in order to archive it, and a commit needs every holder's disk.

**Fix.** After the halt, the coordinator asks every machine which shares of the last checkpoint it holds, and has each archived by one that can read it (`protocol/salvage.h`).

**Cost.** Only the holders' own errors are told as notices, and not those of this second try. The stop's message says whether the archive lacks the checkpoint.

**Test.** `Stop.BesideAHungDiskArchives` in `tests/unit/simulator/stop_test.cpp`.

**Found by** a search of 074b70fd.
