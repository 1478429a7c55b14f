# A record with a number was no solver's vector

**Showed.** `lbfgs` refused a model with one time shift. So did `sum`, `norm` and `size`.

**Cause.** Every field of `x: [R] T` became an array parameter.

**Fix.** A number stays a value, in parameters and in `var y: [R] T`. Where a region is needed, it has the one index 0.

**Cost.** A store to it that uses its index or a mask goes through an array of one element, which costs a round.

Not built: turning the number into an array at the call. Every call back into the user's code would have had to turn it back.

**Test.** `tests/language/test_records.py`: `number_among_the_fields`, `test_a_record_with_a_number_is_a_solvers_vector`.

**Found by** a search of 074b70fd.
