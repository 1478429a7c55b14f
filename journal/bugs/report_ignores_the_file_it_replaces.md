# The report ignored what it replaced

**Showed.** `tessel report -o PAGE` put a file that all could read in place of a private one, of a symbolic link, or of a pipe or device.

**Cause.** It had a way of its own to replace a file.

**Fix.** It uses `files::Temporary`, as outputs do.

**Cost.** A sync. A write-protected page is now refused.

**Test.** `tests/report/test_report.py`: `test_the_page_replaces_a_file_as_an_output_does`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
