# An export could not read copies of two scratch disks

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** With whole copies of both disks of each machine, it still refused, and advised making such copies.

**Cause.** A copy's links to its other stripes lead to where the disk was. Only a node turned them, and an export changes nothing.

**Fix.** If the linked files fail their checksums, their namesakes in the other named stores are tried, in the order given.

**Cost.** None while the links hold.

**Test.** `tests/launch/test_export_places.py`.
