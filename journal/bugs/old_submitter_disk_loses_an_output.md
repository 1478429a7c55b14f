# A submitter that came back with an old disk ended with an old or missing output, and said nothing

**Showed.** An output was delivered and confirmed, the job saved past that write, and the submitter's disk was put back. The same command attached, mended the log, and said "finished".
After a first fix it still showed if the job ended with the program's error, or if the job's directory lay on a file server and only the outputs were put back.

**Cause.** The end checked only outputs that no keeper had confirmed, and so trusted the word of a keeper whose disk was gone. Only a finished job had a list of its outputs.

**Fix.** Each keeper notes, in `blind_spots`, the iterations from the last save that the directory knows to where it finds the job. If the last keeper was killed, or was on another
machine or boot, it adds all earlier outputs that are not on a file server. Those are checked by their contents at the end. If one is wrong the command ends with 75, and running it again computes it.

Rank 0 reports each output to the coordinator as it writes it, and the checkpoint's when it resumes. So an end by the program's error, or by crashes, has the list too. It keeps its status,
and its message names the output and says to start afresh. A stop checks nothing, since the run that follows does.

**Cost.** Two or three small syncs for each resume or attachment, and a small message for each write. After a break the earlier outputs are read once more at the end. One that the user had
moved away was then reported too, [until there were receipts](moved_output_is_taken_for_lost.md). Between a clean stop and a resume on the same boot, a missing output is still taken for the user's doing.

**Test.** `test_so_is_what_arrived_before_the_submitters_disk_was_put_back` in `tests/files/test_deliveries.py`, and the tests after it.

**Found by** an independent check of the promises.
