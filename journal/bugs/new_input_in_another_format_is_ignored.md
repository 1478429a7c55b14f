# A new input in another format was ignored

**Showed** With `data.npy` replaced by `data.h5`, the command ended with 0 and the old answer.

**Cause** Inputs were remembered by path, and a path that was gone counted as unchanged.

**Fix** An input is remembered with the name by which it was found. `files::expect_same_file` refuses the job if that name could now mean any file but
the one that was read, or one that the job made.

**Cost** A second `data.*` beside the first now refuses a resume or a recovery too, as it would a start. The list of inputs has a new format.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_file_of_another_format_in_an_inputs_place_is_a_change`.

**Found by** the independent review of 7604032.
