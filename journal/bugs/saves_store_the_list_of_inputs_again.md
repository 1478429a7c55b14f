# Every save stored the whole list of inputs again

**Showed.** With one file for each of 4,000 members, a node wrote 127 MB, against 2.7 MB for 500. The answers were right.

**Cause.** The list was one piece, which every save encoded anew. That was cheap while a large `each` made ten saves. It is quadratic now that one comes [at every 25th member](../interim-saves.md).

**Fix.** The entries are sealed in pages of 256, which never change (`runtime/input_pages.h`). Our first attempt paged only the fingerprints, and still wrote 72 MB: the list of what was read from each file grows too.
A checkpoint without pages reads as before. We first gave the pages a range of keys that sparse arrays already had, so no checkpoint with one could be read; the existing tests showed that.

**Cost.** Rank 0 keeps the encoded pages.

**Test.** `tests/faults/test_what_members_save.py`. Its last test also holds a member to one pass over its own events: with a pass for each copy, it counts 20 times the comparisons for 4 times the files.

**Found by** a check of a fix.
