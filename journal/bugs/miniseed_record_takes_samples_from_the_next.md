# A damaged miniSEED record gained or lost samples

**Showed.** An uncompressed record whose count was too large gave the bytes after it as samples. A first or last record whose rate or encoding had become 0 was dropped. The status was 0.

**Cause.** libmseed 2 does not compare the count with the record's length. And such records were passed over as a station's log.

**Fix.** The header is parsed first, and the samples must fit. A channel that has both samples and such records is refused, unless `fill` is given.

**Cost.** Each header is parsed twice.

**Test.** `test_a_miniseed_record_neither_gains_nor_loses_samples` in `tests/files/test_damaged_headers.py`.

**Found by** [fuzzing](../fuzzing-the-readers.md), as a crash in libmseed; and then by changing each byte of a header in turn, and comparing with the format's own library.
