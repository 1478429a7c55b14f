# A second run without checkpoints waited silently (never reproduced)

**Showed** in seeds 900125, 800005 and 800101, and not in six more tries. In the first, one node had joined at once, and the command did not say that it waited for the others. The harness starts nodes only on those words, and a user would have heard after a minute.
The other two were silent for 90 s at a load of up to 250.

**Cause.** Not shown. The last two were probably compiling kernels.

**No fix and no test.** No new attempt was made for this entry. A test would have to make one node join before the command first reports.

**Found by** [the check of the promises](../checking-the-promises.md).
