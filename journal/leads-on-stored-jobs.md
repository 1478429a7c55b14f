# Leads on stored jobs and faults

**Problem.** A search of 074b70fd left suspicions that it had not reproduced.

| Lead | Verdict |
|---|---|
| Half a removed build counts as kept | [A bug](bugs/half_removed_build_passes_for_a_kept_one.md), fixed |
| A build's year counts from its note | [A bug](bugs/year_old_job_loses_its_build_when_moved.md), fixed |
| `keep` ignores a failed `flock` | By reading: two copiers may then remove each other's drafts. One that loses says that its build is not kept |
| Two copies of a finished job share stores | [A bug](bugs/two_copies_of_a_finished_job_share_their_stores.md), fixed |
| An archive is matched by its iteration alone | [A bug](bugs/archive_of_a_given_up_history_passes_for_the_last_save.md), fixed |
| A bystander's command repeats the end after another's late change | No bug. The change is recorded, so whichever command comes next must make it. Each line is printed once |
| Kills inside `export` | Seven kills changed no byte of the job, and left nothing in the export's folder after the next |
| Kills inside `clean` | By reading: what is left of a store is still listed, by any copy in it |
| `status` and `stop` wait for a directory that hangs | [A bug](bugs/stop_waits_for_a_hung_job_directory.md) for writes, fixed. If it cannot be read either, they cannot get the job's keys |
| A job under `ulimit -n 28` later asked for `--accept-older` | Not reproduced, with 13 limits from 22 to 38, on new and resumed jobs. Each paused or finished, and then went on from its save |
| `latest.npy` went back, on seed 9007 | Not replayed. [A rerun did that](bugs/repeated_end_puts_back_an_older_output.md), and the simulator now checks for it |
| Printed lines beyond 4 MB can be lost | [One way was a bug](bugs/change_after_a_failure_cuts_saved_lines.md). The other takes an older copy of the job's directory, which had the only whole log. The job then says so and ends with 75 |
| A hung archive stalls each retry for 120 s; a stop by SIGINT once did not end | Not tried |
