# Each small reading of an input in `/dev/shm` hashed the whole file

**Showed.** A job that saves, and reads one shot of a survey in `/dev/shm` in each iteration, read the whole survey in each. That came with the fix for writes through a mapping, which leave no date there.

**Cause.** Nothing but the hash could tell that such a file was unchanged.

**Fix.** A mapping can write only to a file that is open for writing. `files::WritersWatch` rules that out, by a momentary read lease for the present and by inotify for the time since the last reading.

**Cost.** A few system calls for each reading, and one inotify instance on each machine. A file that has a writer, or is another user's and so cannot be leased, is still hashed each time.

**Test.** `tests/files/test_inputs_by_contents.py`: `test_small_readings_of_a_large_file_do_not_each_hash_it`, and the one before it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
