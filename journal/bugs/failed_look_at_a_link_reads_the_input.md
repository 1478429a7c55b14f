# One failed look at a link made a job read the input in place of its own file

**Showed.** A program wrote `state.npy`, which is a link in `--output`, and read it back. After one EIO from `lstat` or `readlink` it got the `state.npy` of `--input`, with status 0, or a worker crashed.

**Cause.** `files::entry_of` took an error for "this is no link", so one file had two names.

**Fix.** It throws unless the error is an absence (`link_if_present`). So does `target_of`, which called such a link a circle.

**Cost.** Such an error costs a retry, or status 75 without checkpoints.

**Test.** `tests/files/test_failing_disks.py`: `test_what_was_written_through_a_link_is_never_mistaken_for_the_input`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
