# Attaching ignored a changed input

**Showed** The command ended with 0 and the old input's answer.

**Cause** Only workers checked inputs, when they started.

**Fix** A command that attaches hashes each listed input, by the routine that a finished job's command uses. One that finds out only later that the
job was running does so before it reports success. The job itself is left running.

**Cost** Attaching reads every input once, in one process. It is also refused if the submitter has a different file at an input's path than the
machines have; removing that one mends it. A job without checkpoints now hashes too (`attaching_to_an_unsaved_job_misjudges_inputs.md`).

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_command_that_attaches_is_refused_if_an_input_has_changed`.

**Found by** the independent review of 7604032.
