# An export needed an input that the job did not

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** With an input removed, no variable could be exported, though the job itself resumed.

**Cause.** Updates that were put off needed the input, and the export always read its file.

**Fix.** It loads an input as a resume does: from the checkpoint's copy, or else from the file.

**Wrong guess.** Skipping the updates when the named variables need none did not help: the pass had put off the unrelated variable's update too.

Nor was the loader enough, since `freeze` dropped those copies.

**Cost.** If an input's file has gone, the export holds the checkpoint's copies of all inputs in memory.

**Test.** `tests/launch/test_export_places.py`.
