# A window placed by a record joined its fields

**Showed.** `max[Window at onset(s)](s)` was one number, and one for each field if the onset was named first.

**Cause.** Any group that was named in the brackets made them count as several regions.

**Fix.** Only the region itself counts, and not a distance or a width. A call is tried, to see whether it takes a region of each field.

**Cost.** A call in brackets is checked twice.

**Test.** `tests/language/test_records.py`: `window`.

**Found by** a search of 074b70fd.
