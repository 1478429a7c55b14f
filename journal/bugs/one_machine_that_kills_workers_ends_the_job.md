# One machine that kept killing workers ended the job beside a spare

**Showed.** On one machine the worker was killed at the same iteration each time, as when another job holds the memory. It was seated ten times, and the job ended with 75.

**Cause.** Kills were counted only for the job, never for a machine.

**Fix.** From its third kill since the job last got further, a machine is a suspect (`Coordinator::suspicion_of`). It still works if there is no other.

**Cost.** Kills that would happen anywhere move ranks to the spares in vain. The job still ends at the tenth.

**Test.** `Blame.AMachineWhoseWorkersKeepBeingKilledGivesWayToASpare`.

**Found by** a tester of the fix of [one machine without an input](one_machine_without_the_input_pauses_the_job.md).
