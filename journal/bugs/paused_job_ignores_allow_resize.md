# Open: a paused job ignores `--allow-resize`

**Showed.** A job paused for want of a spare. Its command, with `--allow-resize` added, attached to it and said nothing of the option. The job went on pausing.

**Cause.** The option is among the terms that the keeper starts with. A second command can pass on only the wishes that `life::Wish` lists.

**Fix.** Not built. It needs one more wish, which is a stored fact. Until then, stop the job and resume it with the option.

**Test.** `tests/faults/test_shrinking_when_paused.py`, expected to fail.

**Found by** an independent check of the promises.
