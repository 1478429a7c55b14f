# Two commands at once after a crash ended one another

**Showed.** One ended with "the job's machines are gone".

**Cause.** The second saw the first one's lock with the dead job's state.

**Fix.** Commands enter one at a time, through a lock that each holds until its keeper has written the state.

**Cost.** A command waits while another starts.

**Test.** In `tests/launch`, test_silence.py: `test_two_commands_at_once_after_a_crash_both_finish`.

**Found by** the independent review of 7604032.
