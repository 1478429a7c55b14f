# Why nothing is reordered by the graph

**Problem.** `shuffled_band` is a band whose rows and columns were renumbered at random. At 64 processes it sends 2.5 GB in 400 steps, where a band sends almost nothing. The aim was a tenth.

We built a small program against Debian's METIS 5.1 and Scotch 7.0, cut that graph of 200,000 vertices in 64 parts, and counted the values that a product would then send.

| | Seconds, on a busy host | Vectors stay in index order | Vectors are renumbered too | The same parts again? | Licence |
|---|---|---|---|---|---|
| No partitioner, as now | | 776,864 | | | |
| METIS | 0.07 to 0.29 | 393,971 | 256 | Yes | Apache 2 |
| Scotch | 0.09 to 0.13 | about 394,000 | 256 | **No:** three runs gave three answers, with its seed reset | CeCILL-C |

Either takes about ten lines to call, and finds a perfect cut. **Neither was adopted, and the aim is missed,** for two reasons.

**The partition is not what is missing.** While a tile's share of a vector is a box of indices, each element must travel to its part and each sum back: half of today's bytes, and not a tenth.
The rest needs vectors that *stay* renumbered from one product to the next. That is a second kind of layout, which stencils, ordered reductions, files and checkpoints would all have to know;
or a pass that proves a loop blind to the order of a region, and renumbers around it. The pass is the one to try, and it has not been built.

**They plan alone.** Both need the whole graph in one process, which a job that fills 2,000 machines cannot give them. PT-Scotch is distributed, but runs on MPI, and does not promise the same
parts on another number of processes, which the rule of bits needs. Debian's main archive has no ParMETIS.

Until then, renumber such a matrix before the job, with `scipy.sparse.csgraph.reverse_cuthill_mckee` for instance.
