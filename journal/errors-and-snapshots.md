# A program's own errors, and what a snapshot holds

Since [fewer-bytes-a-save.md](fewer-bytes-a-save.md), a snapshot with a guess does send messages, and a store saves only its box.

**Problem.** A bad index is found by one worker in the middle of a sweep. It must be reported once, always
the same one, and nothing after it may be printed or written. But a convergence test must not pay a
round for the possibility.

**Kept.** The kernel records the fault and carries on with a harmless value, so the worker keeps step with
the others. Eight bytes ride in the next round. Only a print or a file that comes before any round pays
for a collective of its own. The fault reported is the least by step, stage and index, so the order of
blocks, threads and tiles does not show.

**A wrong guess.** A reduction's own steps can fail inside a round, on whichever worker combines. I took
that for rare, and checked with a second collective after any round that had such a reduction. But
`top_k` subscripts its state, so the main job paid it in every iteration, unseen by the `rounds` counter
and by runs on one machine. On 64 machines it showed. A flag now rides beside the state (1397866). Keyed
reductions and scans that can fail still pay the second collective.

**Snapshots send nothing.** The plan was to check for faults before each one. That would make a snapshot
collective, and tie every host to asking at the same moment. Instead a fault that the others have not yet
heard of is saved with the tiles, and a resumed job ends with the same error
(`Resume.AFaultThatOnlyOneWorkerHadSeenIsNotLost`).

The frame and the layouts are the same everywhere, and a layout has T cuts. In every tile's image they
would grow with T squared, so they are in tile 0's alone, and are broadcast at a resume, which needs every
tile anyway. A tile's elements carry a version, so a store to `history[it, j]` saves one tile again, and a
tile that was never written saves nothing.
