# Two rare troubles just after a cut in the network healed

**Showed.** Each once, in the promise check (findings 29 and 24). A machine that had come back lost its connection 11 s after the cut began, which gave one needless `failed`. And a recovery
did not wait for spares that were just coming back, so that one rack had both copies for an epoch.

**Cause.** A call that was made during the cut hung in TCP's back-off. The peer's own call came through, but all that was sent still queued for the first, and when that timed out `Mesh::lose` dropped both.
The recovery began as soon as it could, however bad the seating.

**Fix.** Frames wait in the `Mesh` until its call is through, and a call from the peer takes the place of one that is not. A peer that has spoken on any link and calls again is lost at once, so no dead link
stays to fail later. And a coordinator that would put both copies in one domain first waits up to 7 s for machines that it expects or has just lost.

**Cost.** A recovery in which a domain is really gone, and another is left with both copies, takes up to 7 s longer. Machines that are later than that still join by a restart after the next save.

**Test.** `tests/unit/node/mesh_test.cpp`; `ARecoveryWaitsForALateMachineRatherThanPutBothCopiesInOneRack` in `tests/unit/simulator/domains_test.cpp`.

**Found by** an independent check of the promises.
