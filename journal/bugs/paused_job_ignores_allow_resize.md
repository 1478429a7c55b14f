# A paused job ignored `--allow-resize`

**Showed.** A job paused for want of a spare. Its command, with `--allow-resize` added, attached to it and said nothing of the option. The job went on pausing.

**Cause.** The option is among the terms that the keeper starts with. A second command can pass on only the wishes that `life::Wish` lists.

**Fix.** One more wish. The keeper attaches again with it, and it lasts as long as that keeper.

**Test.** `tests/faults/test_shrinking_when_paused.py`.

**Found by** an independent check of the promises.
