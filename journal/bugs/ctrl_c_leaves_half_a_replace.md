# Ctrl-C in `job.replace` left a job running with some inputs new and some old

**Showed.** After SIGINT in `job.replace(a=new, b=new)`, the job answered from the new `a` and the old `b`.

**Cause.** Only an exception while Python waited for a request ended the job, and not one while it copied the next input, or filled a call's `inout` arrays.

**Fix.** Ctrl-C anywhere in a call or a `replace` ends the job, and so does any exception once the first input is replaced.

**Cost.** Ctrl-C while the arguments are copied now ends the job too, as the guide always said.

**Test.** `tests/python/test_resident.py`: `test_a_job_does_not_go_on_with_half_of_its_inputs_replaced` and `test_ctrl_c_ends_a_call_whose_inout_arrays_are_being_filled`.

**Found by** a tester of the callers and file formats.
