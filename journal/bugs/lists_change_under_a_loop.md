# A list changes under its loop, in a job without checkpoints

**Showed.** Three wrong answers, each with status 0.
- A job summed 600 files by `glob`, and was killed. One more file arrived. Resumed from its restart point, it counted one file twice and left the last out.
- A job skipped each shot whose output `exists`. It was killed after writing some that its restart point did not cover. Resumed, it skipped those, and its total lacked them.
- `let names = lines("names.txt")` had other items inside an `each`, because the file had been edited meanwhile.

**Cause.** A list's value is a recipe, and the list is made again after a resumption and in members. That relied on what only a job with checkpoints does: it remembers its listings, and refuses a changed input.
Restart points and lists were built at the same time, and never tested together.

**Fix.** A resumed run gets the point's listings back. Those that are made after the point are synced beside it before the next file is published, so a job that writes nothing pays nothing.
The recipe of `lines` has the hash of its items, and a list that comes out otherwise is an error.

**Test.** `test_a_list_of_files_stays_as_it_was` and `test_files_that_were_written_after_the_point_do_not_exist_yet` in `tests/launch/test_restart_points.py`, and `test_a_list_of_lines_never_follows_its_file` in `tests/files/test_folders_and_faults.py`.
