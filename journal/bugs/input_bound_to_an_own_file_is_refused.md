# An input that is bound to a file which the job writes first was refused

**Showed.** With checkpoints and `--bind input:second=first.npy`, reading `second` after `output first` failed: "it is a link to first.npy".

**Cause.** To tell whether a file may be read back, an input's name was looked up among the bindings of outputs.

**Fix.** It is looked up among those of inputs.

**Cost.** None.

**Test.** `tests/files/test_programs.py`: `test_a_job_that_saves_may_bind_an_input_to_a_file_that_it_writes_first`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
