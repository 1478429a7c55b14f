# An input that changed before the first save mixed two answers

**Showed** One run printed a line from the old file and computed from the new; status 0.

**Cause** Rank 0 told the submitter of inputs on a connection of its own, and gave up after 1 s.

**Fix** The news travels in the stream of printed lines, ahead of them. Each epoch repeats it before its checkpoint's lines, and the coordinator
before any line to a client that attaches. The keeper lists it before a line counts as logged. If it contradicts the list, no more lines are passed on
and the job is refused. The side connection is gone.

**Cost** `PrintedLines` has a new field. No wait or sync. If such an epoch has saved before the refusal, the old file needs `--accept-older`, as the
message says.

**Test** `tests/files/test_inputs_by_contents.py`, `test_the_submitter_hears_of_an_input_with_the_lines_however_late`.

**Found by** the independent review of 7604032.
