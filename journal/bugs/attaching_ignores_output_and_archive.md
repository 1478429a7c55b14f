# A command that attached ignored its `--output` and `--archive`

**Showed.** Status 0 with an old file, or a stop with an empty archive.

**Cause.** Only some of the terms were compared.

**Fix.** `settle` compares them all on every path. To attach, the settings (processes, threads, archive, pieces, ports) must be the same too; an archive or ports that are left out are the job's.

**Cost.** Those commands are refused.

**Test.** In `tests/launch`, test_terms.py: `test_a_running_job_refuses_what_it_would_ignore`.

**Found by** the independent review of 7604032.
