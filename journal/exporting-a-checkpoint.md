# Exporting a checkpoint

**Problem.** A checkpoint was a step's number, a frame of raw bytes and arrays known by serial numbers. A mistake after the loop cost the whole run.
Its arrays are not even the program's: `rotate_loops` leaves one an update behind, `defer_updates` does so on every second trip, a matrix may be stored as its components, and an array as its differences from a prediction.

## Who reads it
| Option | Verdict |
|---|---|
| A table of variables in each checkpoint, for any later reader (92fc0c3d) | It could only mark an array as lagging. In the main job that is the model |
| Catch up at every save | Not built. It would cost the pass over memory that the optimisation saved |
| An epilogue in every plan | Not built. Every run would compile kernels that few use, and the passes would see its reads |
| **The job's own build compiles the kept sources again, and adds the epilogues after the last step** | Chosen. Steps and slots keep their numbers, and the plan's hash shows that it is the job's. Later releases [hand over](keeping-the-build.md) |

The two passes leave a copy of what they moved in the `Iteration`, where no analysis looks. Only the epilogues' kernels are built, so no `extern` library is needed either.

**A wrong guess: that a saved array has the program's values.** In `p = r + beta * p; r = 0` the second store is dropped as dead. Rotation then makes `r` live again, and it is saved with values that the program had overwritten.
So an array is exported only if it is live there before and after every pass. That takes a liveness analysis for each pass, which only an export runs. Likewise, a recursive function takes all of main's arrays for live,
though it may have swapped one away under a parameter's name. So each call under way is examined too.

## When the build is gone
The first option is the fallback. A job that saves stores `job.variables`, from which a later build makes a plan with nothing to run, and restores the checkpoint with its ordinary code.
Storing the plan itself would have frozen every step's encoding. What an epilogue writes is marked as lagging, even on a trip when no update is pending.
Of 62 jobs that the tests left, a later build wrote 307 variables with the same bytes as the job's own build, and marked 22 as lagging.
The kept job of format 1 was made anew to have the table. Exporting it now holds `Control` and the pieces to their layout, which nothing did before.

## Reading a running job
A copy holds two checkpoints, so the one being read is overwritten after one or two saves. Fetching a whole cluster's state through one link takes longer than that, and trying again would never succeed.
So each node first reads one share into memory, all at once, which takes about as long as a save. Its disk was not used for that, since filling it would pause the job. The protocol knows nothing of it.

## Figures
The main job with 160³ cells and 4 tiles, on three cores of a busy machine, which the job's two workers shared. Each was timed once.

| | Time |
|---|--:|
| Listing, with the epilogues' kernels not yet cached | 1.2 s |
| All variables, 105 MB, while it ran | 1.0 s |
| The model, 33 MB, once it had stopped | 0.4 s |

The model and the residual of iteration 176 had the bits of a run that ended there.
Ninety exports in a row from three nodes, while a node was killed and started again nine times, all had the right values, and took 0.17 s in the median and 0.27 s at most.
With the deferred updates left out of the epilogue, 9 of 12 random loops in `test_exports.py` failed. With the rotated ones left out, only 1 of 24 random solvers did, so that test has six loops written for rotation.

**Left out.** Nothing starts nodes on the machines of a stopped job, and all the state passes through one machine's memory. The members of an `each` cannot be seen.
