# A save by the clock published no files

**Found by.** A search of 16550526.

**Showed.** A file that a long trip had written stayed hidden through four `saved` events and a stop. It appeared at the first save after that trip's end.

**Cause.** A write is placed by its iteration alone, since [an interim save](../interim-saves.md) depends on timing. So the publisher could not tell the writes before such a save from those after it.

**Fix.** Rank 0 tells the coordinator how many writes an interim snapshot holds, and that tells its clients once the point is saved. If the news is lost, the files wait for the next save.

**Cost.** One more small message for each interim save in an iteration that has written. Nothing that is stored has changed.

**Test.** The last two in `tests/faults/test_saves_in_every_loop.py`.
