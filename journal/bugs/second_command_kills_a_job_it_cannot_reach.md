# A command that could not reach a healthy job had it killed

**Showed.** The job's command on a login machine without a route ended the job unsaved, even if that command was then refused.

**Cause.** The command took its own silence for the job's death, and the keeper obeyed.

**Fix.** The command compares the terms first. The keeper then decides: it makes way only if it has no coordinator, no launcher and no answer and sees no pulse, and it signals nobody. Otherwise the command attaches through the directory.

**Cost.** Up to 6 s more before a command takes over from a keeper whose machines are silent.

**Test.** In `tests/launch`, test_silence.py: the first two.

**Found by** the independent review of 7604032.
