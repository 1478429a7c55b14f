# `tessel clean` took a job that was moved far away for gone

**Showed.** After `mv runs/job done/`, `tessel clean` removed both copies of the job's last save. The job then paused, and could only start again.

**Cause.** A store knows only where its job's directory was. From there a directory that was moved looks like one that was removed.

| Option | Verdict |
|---|---|
| Search the folders near the old path | The first fix. It covered tidying within a project, and lost every job that went further. Removed |
| Keep a file handle, or the inode and its generation | Not built. `open_by_handle_at` needs a privilege. Nor would it prove anything: `mv` to another file system, or `tar` and `rm`, deletes the inode of a job that can still resume |
| Set the store aside, where a resume finds it | Not built. It frees no room, and removing it after some days is the same loss, later |
| **Remove only on the job's end or the user's word** | Chosen |

**Fix.** A node notes in its store that the job has finished, and takes the note away before it uses the store again. Plain `clean` removes only such stores. It asks about jobs that are not at their paths, or prints
the command that removes them. That command gives their names, since two jobs may have had one path. A path that fits two is refused, and never means the job that is there now.

**Cost.** `rm -r job; tessel clean` in a script no longer frees an unfinished job's scratch. It needs `tessel clean job`.

**Test.** `test_a_job_that_was_moved_resumes_after_a_clean` and those after it, in `tests/launch/test_unattended.py`.

**Found by** an attack on the command.
