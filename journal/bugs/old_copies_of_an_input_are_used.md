# Old copies of an input are used, if they are all alike (partly open)

**Showed.** On machines that share no directory, a job's output `m.npy` goes to the submitter. The next job read the machines' own `m.npy`, which were the old ones, and ended with 0.

**Cause.** The copies were compared with one another, and with the submitter's only if some machine lacked one.

**Fix.** If the machines have separate copies, rank 0 asks for the hash of the submitter's at the first reading. It does without if the submitter has none or is away for 10 s, since such a job does not need it.

**Cost.** The submitter hashes its copy once, after the machines have hashed theirs.

**Open.** If all the working machines see one file, nobody asks whether the submitter sees it too. That is the usual case, of a shared file system. To ask would cost it a call for each new input,
and a wait if the submitter is cut off. Nor may different stamps mean a different file: the submitter may be the file server, and would then hash every input alone.
The cure is for the submitter to put the size and date of each input that it can foresee in the job, and for rank 0 to ask only if its own differ.

**Test.** `tests/files/test_old_copies.py`.
