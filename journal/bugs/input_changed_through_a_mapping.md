# An input changed through a mapping went unnoticed

**Showed** A recovery read the new values into the old job; status 0.

**Cause** An unchanged size and dates were believed, and a write to a dirty mapped page moves neither.

**Fix** No stamp is recorded any more. Every input is hashed at each start of the workers, and again for each further reading. Of a file with many
datasets, that is whenever a quarter of its size has been read, or its stamp changes. The stamp is also compared after each reading.

**Cost** COST

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_change_through_a_mapping_is_noticed` and `test_so_is_one_between_two_readings`.
