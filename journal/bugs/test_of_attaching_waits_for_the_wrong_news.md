# A test of attaching waited for the wrong news

**Found by.** A run of the tests.

**Showed.** Once, under load, `test_a_command_that_attaches_is_refused_if_an_input_has_changed[off]` attached and ended with 0. It did not recur in 40 runs.

**Cause.** Probably this: it waited for the list of inputs to exist, but that list's first line is the test's library, and the input's comes later.

**Fix.** It waits for the input's own line. Its assertions are the same.

**Cost.** None.

**Test.** That test.
