# An input is what was read from it

**Problem.** An input was known by the hash of its whole file, and every recovery checked every input that had ever been read. So a colleague's `file["picks"] = ...` stranded a job for good, since deleting the
addition does not give the old bytes back. A starting model that was replaced ended the job at its next failure. And a recovery cost more, the more the job had consumed.

**What is hashed.**

| Option | Verdict |
|---|---|
| Put unchanged arrays in the checkpoint | Scratch would hold the matrix twice over, and a later `read` would still need a check |
| HDF5: the dataset's shape, type, packing and values | Chosen. Linked datasets were already known so |
| `.npz`: the members' contents | A compressed member would be inflated once more, by one worker. SciPy compresses by default |
| `.npz`: the members' sizes and CRCs | Chosen. It is the same after `savez` or `savez_compressed`. A stored member's true CRC is mixed in, so a change through a mapping shows. A change goes unseen once in 2^32 |

A file's only array is taken whatever its name, so an addition would make it ambiguous. The job therefore records the name that it found.

**When.** A recovery checks nothing by itself. Restoring an array that the checkpoint left in its file is a reading, and every reading checks.
The first version let a command resume too after a spent input had changed. That brought back an old wrong answer: stop, put in a better model, give the same command, and get the old model's result.
So the command still checks every input, and says that moving the file away lets the job go on.

**Writers.** HDF5's newer formats cannot be opened while a writer has them, and `savez` truncates first. A known input that is malformed is tried again while a lease, a lock, HDF5's mark or a moving stamp shows a writer.
Values that can be read and differ are refused at once: waiting there would hang for ever behind an open `np.memmap`.

**Cost.** A job that reads 320 MB and sums it, on two simulated machines; the median of three whole runs in turn with 0.1.0, on a busy machine.

| Input | Before | After |
|---|--:|--:|
| Contiguous HDF5 | 0.54 s | 0.62 s |
| HDF5 with gzip | 0.95 s | 1.73 s |
| Stored `.npz` | 0.63 s | 0.45 s |

A compressed dataset is now inflated twice. Hashing its raw chunks would be as fast as before, but `h5repack` would then strand a job. Hashing the values as they are read would cost nothing, and needs a hash that does not depend on the tiles' boxes. Neither was built.

## Libraries
The libraries of `extern` functions were compared between the machines, but not with the submitter's, and not at all without checkpoints. So a library that was rebuilt on the login node and not copied gave the old answer, with status 0.
They now take the same path as any input. The system's are left out of the comparison with the submitter, since a login node's often differ. No job waits for an absent submitter for the sake of a library that the program does not name.
A library that the submitter would find in another folder, by `LD_LIBRARY_PATH`, is not compared with it.
