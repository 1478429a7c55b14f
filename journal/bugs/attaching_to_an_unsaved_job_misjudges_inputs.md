# Attaching to a job without checkpoints misjudged its inputs

**Showed** After an input or a library had changed, a command that attached to a run on one machine ended with 0 and the old answer. On several machines the same held for
libraries and for inputs that the job might replace. And a job that had replaced an input through a link, or written `w.npy` beside its `w.h5`, was blamed for that.

**Cause** Such a job keeps no originals, so it listed only the inputs whose names no write could have, and on one machine none.

**Fix** Every job that has a directory lists all its inputs and libraries. Before it overwrites one, or writes a file of an input's name, it lists that too (`Input::Kind::overwritten`).
If that news cannot have arrived, since the keeper was dead and no machine shares its directory, the command checks when the job ends.

**Cost** A run on one machine with `--job` hashes the whole of each input once. An input that has been overwritten is not checked any more. The list of inputs has a new kind of line.

**Test** `tests/files/test_inputs_by_contents.py`, `test_attaching_to_a_run_on_one_machine_checks_its_inputs_too` and `test_a_job_without_checkpoints_is_not_blamed_for_its_own_writes`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
