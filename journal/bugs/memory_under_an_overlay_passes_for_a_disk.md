# Memory under an overlay passed for a disk

**Showed.** Scratch on an overlay whose upper layer is memory was accepted without consent.

**Cause.** Only the magic numbers of tmpfs and ramfs were known.

**Fix.** `checkpoint/medium` is the one place that says what lies under scratch. It follows an overlay to its upper layer, and knows volatile overlays, zram and
RAM disks. Where the layer cannot be seen, as in most containers, the user is warned.

**Cost.** None. Refusing the unseen case would have refused every container.

**Test.** `test_memory_under_an_overlay_is_refused` in `tests/faults/test_damage.py`.

**Found by** the independent review of 7604032.
