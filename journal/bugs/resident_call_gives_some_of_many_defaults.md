# Open: a resident job refuses a call that gives only some of many arrays with special defaults

**Shows.** If four or more of a function's arrays have defaults that are `inout`, `sparse` or have a border, a call from outside must give all of them or none. The error says so.

**Cause.** Such a default must be passed itself, so each choice of them is a call of its own in the driver, and is compiled. Four would make 16 calls, and ten 1,024.

**Not done.** Passing copies, as before [that fix](resident_array_default_is_a_copy.md), gives wrong answers. A cure must compile a choice when it is first called, or let an array's border and storage be chosen while the job runs.

**Test.** `tests/python/test_exact_results.py`: `test_a_call_may_give_some_of_many_arrays_whose_defaults_have_borders` is expected to fail.

**Found by** a tester of the fix of [resident_array_default_is_a_copy](resident_array_default_is_a_copy.md).
