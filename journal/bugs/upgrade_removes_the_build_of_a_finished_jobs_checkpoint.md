# An upgrade removed the build of a finished job's checkpoint

**Found by.** A search of bee01f0a.

**Showed.** After the new build's first job, a finished job of 0.2.0 with `--scratch` could no longer export its solution.

**Cause.** Release 0.2.0 dropped its note of such a job, and we removed every build without notes.

**Fix.** That release's build is never removed.

**Cost.** One copy of it stays.

**Test.** `test_the_build_of_0_2_0_stays_for_its_finished_jobs` in `tests/launch/test_kept_builds.py`.
