# Whoever took a dead node's port got its tiles

**Showed.** Found by reading. A caller sent its token and then its tiles to whatever listened at the dock's address, and believed what that served.

**Cause.** Only the caller proved itself.

**Fix.** The token has two halves. The caller says the first, and sends or asks nothing until the dock has answered with the second.

**Cost.** The protocol changed: one more round trip for each connection, once an epoch.

**Test.** `Bulk.ADockThatCanOnlyEchoItsCallerGetsNoTiles`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
