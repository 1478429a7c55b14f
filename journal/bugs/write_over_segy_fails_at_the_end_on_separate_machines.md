# A write over SEG-Y failed at the end, on separate machines

**Found by.** A check of a fix.

**Showed.** Without a shared directory the job ended with 1 after all its work, since the headers would have been lost. 0.2.0 dropped them.

**Cause.** The old file was borrowed only if the program might read it.

**Fix.** [It is always borrowed](machines_stale_segy_overwrites_the_submitters_geometry.md).

**Cost.** As there.

**Test.** `test_a_segy_output_keeps_the_headers_of_the_submitters_file` in `tests/files/test_writing_what_is_lent.py`.
