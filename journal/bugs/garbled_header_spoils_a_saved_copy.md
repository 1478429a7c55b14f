# A damaged header put tiles in the wrong place

**Showed.** If a write's offset was damaged between two machines, `saved` was announced though only one had the tile.

**Cause.** Only the tiles were under checksums, not the headers of `checkpoint/bulk.cpp` that say where they go.

**Fix.** Every header there (hello, write, fetch request and answer) ends with its own hash, made and tested by `send_header` and `receive_header`. Fetched
bytes have a hash too, so that damage on the way is a retry and not a damaged copy.

**Cost.** The protocol changed: 16 bytes a write, and one more hash of each byte that a recovery fetches.

**Test.** `test_damage_on_the_wire_costs_only_a_retry[tiles]` in `tests/faults/test_damage.py`; `Bulk.DamageToAnyByteOfAWriteIsNoticed`.

**Found by** the independent review of 7604032.
