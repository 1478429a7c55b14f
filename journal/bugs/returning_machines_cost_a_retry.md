# Open: two rare troubles just after a cut in the network heals

**Showed.** Each once, in the promise check. A machine that had come back lost its connection 11 s after the cut began, which gave one needless `failed`. And `status` listed
two silent spares, for which a recovery then waited only a second, so that one rack had both copies for an epoch. The run said so. No answer or save was affected.

**Cause.** Not traced. For the first, probably a connection that was dialled during the cut times out, and `Mesh::lose` drops the good one with it.
For the second, TCP's back-off outlasts `ticks::latecomers`.

**Fix.** None was tried.

**Cost.** None.

**Test.** None: neither has been made to happen at will.
