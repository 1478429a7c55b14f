# A job that had lost an output deleted the input that could give it again

**Showed.** A job updated `model.npy` in place, and an earlier output was overwritten, or lost with an old disk of the submitter. The job ended with 75 and said that the same command computes it again.
But it had just removed the hidden original, the only copy of the starting model, so that command was refused for good.

**Cause.** The keeper removed all hidden files at the end, and only then did the command check the outputs.

**Fix.** If there are originals, the keeper checks the outputs first, and spares the originals if one is amiss. The message names them. They go when a later command finds the outputs in order,
or the inputs back in their places.

**Cost.** A job that has replaced files hashes its earlier outputs once more at its end. The user must copy the originals back himself, and if he has only moved an output away, they stay until he removes them.

**Test.** `test_a_job_that_has_lost_an_output_keeps_the_input_that_it_has_replaced` in `tests/files/test_deliveries.py`.

**Found by** a second tester of the operator's tools.
