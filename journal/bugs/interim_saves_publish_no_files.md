# Open: a save by the clock publishes no files

**Showed.** A file that a long trip had written stayed hidden through four `saved` events and a stop. It is not lost, and appears at the first save after that trip's end. The stop did not say that anything was saved; it now does.

**Cause.** A write is placed by its iteration alone, since [an interim save](../interim-saves.md) depends on timing. So the publisher cannot tell the writes before such a save from those after it.

**Not fixed, and not tried,** for lack of time. The news of a save could carry the number of writes that it holds.

**Test.** The last in `tests/faults/test_saves_in_every_loop.py`, expected to fail.

**Found by** a search of 16550526.
