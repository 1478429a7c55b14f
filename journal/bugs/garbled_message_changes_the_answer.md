# A damaged message changed the answer

**Showed.** Two exchanged words of a message between workers, which TCP's sum misses, changed the result silently.

**Cause.** A frame had only a tag and a length.

**Fix.** `transport/frames` adds a hash of the message and one of the header. The header's is tested before its length is believed. A mismatch ends the epoch,
which is repeated. RDMA is left to its own end-to-end CRC.

**Cost.** 16 bytes a message between machines, and a hash of it at each end. Shared memory is unchanged. On the main job it is [within the noise, and at most about a tenth](../what-the-fixes-cost.md#with-the-later-fixes-and-the-checksums-alone).

**Test.** `test_damage_on_the_wire_costs_only_a_retry[message]` in `tests/faults/test_damage.py`.

**Found by** the independent review of 7604032.
