# A job that replaces its own inputs

Extends "A file that the job reads back" in [array-files.md](array-files.md).

**Problem.** An independent trial doubled 120 files in place and killed a worker: 22 files were doubled twice, with exit status 0. A restart file gave 130
for 120. A job that added a dataset to its input could never resume. And a changed input went unnoticed unless an array happened to be read from it again.
All had one cause: what the job knew of its files was only in the checkpoint, and the files themselves run ahead of every checkpoint.

## Where the old bytes live
| Option | Why not, or why |
|---|---|
| In the checkpoint | There is none before the first save, or after going back to the start; and shots are on disk because they do not fit |
| Publish outputs only once a later checkpoint is saved | Originals are still lost on going back further, and a user who watches a restart file sees it late |
| Refuse such programs | Restart files and updates in place are how the field works |
| **An undo record beside the file** (chosen) | One hard link and a directory sync before the *first* write to a file that may be read. It needs no checkpoint, and each machine that has its own copy asks its own disk |

These were weighed on paper: only the last is correct, so there was nothing to time. Outputs that no step can read, such as the main job's, pay nothing.

Three relatives came to light, and are in `tests/files/test_changed_files.py`:
- A write to an HDF5 file reads it, since other datasets are kept. Where machines share no directory, a new rank 0 started from an empty file, and its delivery
  replaced the submitter's, with the user's own datasets. Rank 0 now fetches the submitter's file first.
- A file that a lost iteration *made* also changes a replay: `input b` found both `b.npz` and the job's own `b.npy`. An empty original means that there was none.
- Removing earlier drafts fences one late worker, but not a whole frozen machine that holds every rank: it would wake and publish old values. Rank 0 now makes an
  empty file when it starts, which its successor removes, and publishes only while that exists.

Keeping versions of every HDF5 output for 100 iterations would have cost 100 copies of a growing file. A version that no snapshot has seen now goes at once.

## Noticing a change
Every input that the job is known to have read is checked at each start, not only those that are read again. Hashing them all at each recovery would cost a
survey's whole size, so an unchanged size, modification time and change time is believed, unless the file was under 2 s old when it was hashed (Git's "racy" case).
The list is in the checkpoint and in the job's directory, since a line may be printed from an input before any checkpoint knows of it.

For HDF5 the first idea was to list the linked files. The library finds them by four rules that differ between links, virtual datasets and external storage, and
opens some only while reading. Hashing the dataset's *values* covers all of them, at the price of reading such a dataset twice.

Workers hash a share each, so two machines with different copies used to give a mixture in silence. Now copies whose times differ are each hashed whole.

## What a second look found
Each gave a wrong answer with status 0 after the first version, and is now a test.
- Machines that have only the job's keys kept the list of inputs in a copy of its directory, which was lost with them; the log then held a line from the old input and one from the new.
  Rank 0 now tells the submitter of new inputs before it prints. A job that prints nothing pays nothing.
- Without checkpoints there are no versions, so a machine read its own old copy where the job had written. Such a file is now compared between machines like an input.

And a file that the job read through an HDF5 link could be overwritten, which no recovery can undo, since the library follows the link by itself. That is now an error at the write.
So the linked files are listed after all, but only as places where they might be, which is enough for refusing.

**Not covered.** A run without checkpoints keeps no originals. Rolling back when it is interrupted would take a restart file from the user who wanted it.
