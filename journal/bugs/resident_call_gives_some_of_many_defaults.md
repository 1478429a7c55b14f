# A resident job refused a call that gave only some of many arrays with special defaults

**Showed.** If four or more of a function's arrays have defaults that are `inout`, `sparse` or have a border, a call from outside had to give all of them or none.

**Cause.** Such a default must be passed itself, so each choice of them is a call of its own in the driver, and is compiled. Four would make 16 calls, and ten 1,024.

**Fix.** Any number of the last ones may be left out, which is every call by position, for one variant each. Any other mixture is refused with the names to pass; the manual states that rule. Lifting it would need a choice to be compiled when it is first called.

**Test.** `tests/python/test_exact_results.py`: `test_a_call_may_give_some_of_many_arrays_whose_defaults_have_borders`.

**Found by** a tester of the fix of [resident_array_default_is_a_copy](resident_array_default_is_a_copy.md).
