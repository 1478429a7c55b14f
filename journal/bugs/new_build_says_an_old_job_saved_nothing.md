# After an upgrade, the tools said that an older job had saved nothing

**Showed.** `status` said "no iteration is saved", `verify` said "not recorded as saved", and `run` waited a minute for "process 0". None named a build.

**Cause.** A `state.json` without the later fields, and a record in an earlier format, were taken for absent.

**Fix.** `state.json` may lack fields, so `run` gets as far as its refusal. If no machine answers, `status` names the job's build when that is another. `verify` says that only that build can read the record.

**Cost.** None. Machines that speak another protocol still cannot be asked, or stopped with a save unless their keeper lives.

**Test.** `test_the_tools_do_not_deny_the_saves_of_another_build` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
