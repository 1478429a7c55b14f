# Old copies of an input were used, if they were all alike

**Showed.** On machines that share no directory with the submitter, a job's output `m.npy` goes to the submitter. The next job read the machines' own `m.npy`, which were the old ones, and ended with 0.

**Cause.** The copies were compared with one another, and with the submitter's only if some machine lacked one.
A first fix asked the submitter only if the machines had separate copies of a file that it would lend. That left a copy that the machines share, a single machine, the members of an `each`,
a path outside `--input`, a link out of a shared directory, a dataset in other files, and an input that the submitter now has in another format.

**Fix.** At the first reading of any input, rank 0 sends the submitter the stamps of its files, unless a sign shows that their directories are shared. If the submitter has the input in other files, both sides hash it.
The submitter answers only yes or no, so the questions need not be limited to the files that it lends.

**Options that lost.**
- Listing sizes and dates in the job misses every name that is computed at run time.
- Equal sizes and dates do not prove equal contents: Lustre dates files by the second, and `cp -p` keeps a date. A stamp also has the inode and the time of the last change, which no copy keeps.
  It has the disk too, so a submitter that is the file server would have hashed every input. So a stamp now also says what it is on a machine that mounts the disk.

**Cost.** One round trip for each new input outside a signed directory. A new call for each took 9 ms on a busy host, four times as long as reading a small input, so the call is kept.

**A submitter that is away.** The job at first trusted its machines after 10 s of silence, so a cut could still give a wrong answer. Now it waits, as it does for an input that is lent.
To spare the usual job that, the submitter puts in the job the stamps of the bound files, and of 16 in the input directory. A machine that sees one of those sees the same directory, whatever names the program computes.

**Test.** `tests/files/test_old_copies.py`.
