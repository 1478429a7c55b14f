# With `--events /dev/stdout > file`, printed lines overwrote the events

**Showed.** Events were missing, and pieces of them lay after the printed lines. A pipe was right.

**Cause.** The path opened the file anew, with a position of its own.

**Fix.** An `AppendedFile` that is the file of the standard output or error shares that descriptor's position.

**Cost.** None.

**Test.** `tests/launch/test_directory.py`: `test_events_and_printed_lines_can_share_a_file`.

**Found by** a tester of the fix of [events that vanished](events_to_stdout_vanish.md).
