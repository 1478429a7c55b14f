# A checkpoint names its variables

**Problem.** A checkpoint was a step's number, a frame of raw bytes and arrays known by serial numbers. Only the build that wrote it could say what they were, by compiling the program again.

| Option | Verdict |
|---|---|
| Compile the kept sources when the checkpoint is read | It needs the old build, so no later release could read it |
| One table in the job's directory | An archive or a store would not stand alone, and swaps change which serial number a name has |
| **A table in JSON, as a piece of tile 0** | Chosen. Its version is its hash, so it is stored again only when it changes |

**Arrays that lag.** `rotate_loops` leaves an array one update behind at the end of a trip. The table says so, and any pass that moves an update past an `Iteration` must add its array to `lagging`.
Catching up at every save would cost the pass over memory that the rotation saved, and storing the missing formula would need an interpreter of old plans. So a reader can use the other arrays as they are, and for one that lags
it has to let the job's own build run the deferred step. That is not built. The pass already copies that step into the loop's exit; a second copy would go under a test just after the `Iteration`, true only in a run that restores, catches up and writes.

**Left out.** The scalars of callers that were not inlined, and an array that has been replaced by its formula.
