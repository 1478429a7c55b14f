# On several machines, `--events /dev/stdout` got no event

**Showed.** The job ended with 0 and no event arrived. `--events >(monitor)` ended with 75.

**Cause.** The keeper opened the path after it had left the command's descriptors behind.

**Fix.** The keeper leaves such a path to the command, which writes the events as it does when it attaches.

**Cost.** None.

**Test.** `tests/launch/test_directory.py`: `test_events_reach_a_descriptor_of_the_command`.

**Found by** a tester of the operator's tools.
