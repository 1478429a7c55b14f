# A resumed job ignored a member's changed input

**Showed.** A job was stopped inside an `each`, and a shot's file was replaced. The job resumed, and ended with status 0 and the old file's answer. 0.2.0 does so too.

**Cause.** A member's input joined the job's list only in that member's turn. But a checkpoint rests on it sooner, through the member's copy or its waiting result. Only restart points listed those.

**Fix.** A worker reports them when it takes the copy, or saves the result, whatever its host is.

**Cost.** None. A copy now carries only the inputs that are new, where a restart point's carried all.

**Test.** `tests/launch/test_members_changed_inputs.py`.

**Found by** a search of 16550526.
