# A resume was refused because a file had come or gone

**Showed** The job's own output, or a spent input that was removed, gave "the program is compiled with other options".

**Cause** The plan depends on the formats of the input files, which were looked up anew by each command.

**Fix** `job.json` keeps what was assumed (`read_whole`), and the same program is compiled with that again.
The plan's hash leaves out how the paths of its sources were spelt, so `./p.tsl` is the same program.

**Cost** A new field in `job.json`.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_job_resumes_though_its_own_output_has_come_or_a_spent_input_has_gone`.

**Found by** the independent review of 7604032.
