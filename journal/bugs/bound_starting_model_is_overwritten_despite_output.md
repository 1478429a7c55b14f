# A bound starting model was overwritten in spite of --output

**Showed.** `--bind model=start.npy --output results` put the result in `start.npy`, and nothing in `results`.

**Cause.** A binding without `input:` binds the output of that name too.

**Fix.** A new job is refused if such a binding contradicts `--output`, and the message gives both spellings. Two outputs that are bound to one place are refused too.

**Cost.** A command that meant it needs `input:` and `output:`.

**Not chosen.** Binding only the input would silently stop the updates of a script that follows the manual. Without `--output`, or with the file in that directory, nothing contradicts the binding, so it still binds both.

**Test.** `test_a_starting_model_is_replaced_in_spite_of_output_only_on_request` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
