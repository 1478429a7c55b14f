# A change after a kill rewrote printed lines

**Showed.** A line that had been shown got other values.

**Cause.** Lines were shown at once, but counted only once they were synced.

**Fix.** `job.frontier` is raised before a line is written.

**Cost.** A small write for each batch of lines. It is not synced, so after a power cut the synced length may count instead.

**Test.** In `tests/launch`, test_histories.py: `test_and_every_line_that_was_shown`.

**Found by** a search of 074b70fd.
