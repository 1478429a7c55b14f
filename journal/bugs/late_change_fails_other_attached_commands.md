# A late change fails other attached commands (open)

**Found by.** A check of the promises, in 1 of 300 runs.

**Showed.** Three of four attached commands ended with 75 and "not all its lines are in" the log, when a fifth changed a tunable as the job finished. The submitter had just been frozen. The job's results and its log were right.

**Cause.** Probably the change took the closing lines back before those commands had read them.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** None: it was seen once.
