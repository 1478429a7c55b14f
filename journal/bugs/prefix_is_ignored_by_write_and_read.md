# `read`, `write` and `output` ignored a prefix

**Showed.** `[Interior] read u from ...` overwrote all of `u`, and `[0..3] write u` wrote all of it. `[Interior] clear(u)` likewise cleared all of it.

**Cause.** These statements dropped the prefix before they were checked.

**Fix.** They are refused under a prefix that is not their array's region: it is not clear whether the file would have the shape of the part or of the array. So is a call that changes
an array over another region than the prefix's.

**Cost.** A `write` inside such a block must move out of it.

**Test.** `tests/diagnostics/prefixes.tsl`.

**Found by** the independent review of 7604032.
