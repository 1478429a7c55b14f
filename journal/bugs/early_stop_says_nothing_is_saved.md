# A stop just as the job resumed said that nothing was saved

**Showed.** While [a stop that outlasts its keeper](dead_keeper_undoes_a_stop.md) was being tested: "the job was stopped with nothing saved", though iteration 93 was saved, and the next command resumed from it.

**Cause.** The order reached a coordinator that had only just been handed the job, before the client had told it of the saves.

**Fix.** Only a coordinator that leads an epoch says that nothing is saved. Any other that knows of no save says nothing of them. And a client sends its `Stop` only after its `Attach`.

**Cost.** None.

**Test.** `test_a_stop_outlasts_the_keeper` in `tests/launch/test_silence.py`; seeds 10059502 and 10062597 of the simulator.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
