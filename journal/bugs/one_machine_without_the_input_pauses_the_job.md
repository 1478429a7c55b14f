# One machine without an input paused the job beside a spare

**Showed.** A machine came back without its mount. The job seated it again and again until its pause limit, and each message named a healthy machine.

**Cause.** `dense::together` threw one rank's trouble on all, and the coordinator charged whoever reported first. A pause also forgot who had been charged.

**Fix.** Only the worker that has the trouble reports it: the others get a `TroubleElsewhere` (`dense::blame`). From its second trouble since the job last got further,
a machine is a suspect (`Coordinator::suspicion_of`). That outlasts a pause, and a suspect still works if there is no other.

**Cost.** Trouble that all machines share moves ranks to the spares in vain. Three or more such machines at once cause a short pause.

**Test.** `tests/files/test_one_machine_lacks.py`; `Blame.MachinesWithoutTheInputGiveWayToSpares`; the simulator's `disabled` schedules.

**Found by** a tester of the cluster's core.
