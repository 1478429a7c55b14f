# An input changed through a mapping went unnoticed

**Showed** A recovery read the new values into the old job; status 0.

**Cause** An unchanged size and dates were believed, and a write to a dirty mapped page moves neither.

**Fix** No stamp is recorded any more. Every input is hashed at each start of the workers, and again for each further reading. Of a file with many
datasets, that is whenever a quarter of its size has been read, or its stamp changes. The stamp is also compared after each reading.

**Cost** Each recovery or resume reads every input that the job has ever read once more, shared among the workers, where it used to read none that
had its old stamp. A file that is read repeatedly is read twice each time, and one with many datasets up to five times over. Each reading takes a few
more rounds. A first start hashes what it did before: with 512 MB in the page cache, 4 processes took 0.6 s against 0.5 s (best of three, on a busy machine).
A write through a mapping between two small readings of a large file is noticed only at the next hashing.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_change_through_a_mapping_is_noticed` and `test_so_is_one_between_two_readings`.

**Found by** the independent review of 7604032.
