# Layouts that suit the work

Three cores of a crowded machine cannot time messages, so most figures here are bytes, from `tests/runtime/test_layouts_for_the_work.py`.

## A shuffled mesh
**Problem.** With 40,000 spectral elements in a shuffled numbering, 3 processes sent 2.4 MB a step to gather the nodes, and 16 KB in order. A function that read the nodes itself was 17 times slower.

| Option | |
|---|---|
| A layout that is a permutation | Stencils, ordered reductions, files and checkpoints would all have to know it ([more](graph-partitioners.md)) |
| Prove the whole program blind to the order | `u = sin(k)` or one source would spoil that |
| Find the order by a loop in the language | Distributed and recoverable for nothing, but it takes a shuffled step for each element of the mesh's diameter |
| METIS | Better surfaces, but a new dependency, and no order inside a part. Not tried again |
| **Renumber around one loop, and translate what is not blind** | Chosen |

The pass only prepares the loop. At run time the share of links that are far apart is counted where they lie, so a mesh in order pays one pass and a copy of its lists. Otherwise the first worker orders
the mesh by breadth-first bisection, and gives up if the front is a quarter of all, as in a random graph. The numbering is an array, so a checkpoint holds it and a recovery decides nothing again.

The gather now sends 11 KB a step. With the function, a step on a very busy machine takes 8 ms, where it took 230, and 13 in order. Renumbering and moving the arrays took as long as 45 steps, so a loop needs 64 trips and 4 more for each tile.

**Not covered:** a loop inside a function or another loop's function calls, such as a solver's operator; a mesh that is a sparse matrix; and over 2^26 links, which one worker should not hold. An error inside the loop loses its index.

## Transforms
A filter transposed four times in two dimensions. The spectrum now keeps the layout in which the last transform left it, and the inverse starts with that dimension, so there are two. An array qualifies only if
it is never reduced, saved or stored beside another, so the last pass can decide it and no bit changes. A filter that does not change is transposed once and kept, at the price of its memory again.
A region is cut into slabs if it is transformed along several dimensions, and along its lines if along one, which then sends nothing.

A second layout for a region, known to the compiler, would also let a spectral solver's state stay transposed between trips. It was not built, since every pass takes equal regions to have one layout.

## Coarse levels
A region that is read from another at a stride, as in `fine[2 * i, 2 * j]`, is cut only down to boxes of 4,096 cells, or half of the finest level's tile if that is less. The same tree is used, so the owners lie near
the cells of the level above. A coarse grid of ray tracings is written the same way and must stay spread out, so any function with a loop at that rank switches the rule off. **No time was measured,** and 4,096 is an estimate.

## Sources between grid points
*Wrong guess:* that scatter plans sent to everybody. They do not. A `let` under the prefix hid that the subscripts were fixed, so each step began with an all-reduce to compare them: 21 messages on 8 processes.
And `u[shot, int(x)] += v`, where no two indices meet, fetched a line of the grid for every tile and stored the sums back. Both now send only the terms.
A source that moves still costs the all-reduce, and a sum by key over a whole mesh still takes the team's routes. The second cure does not apply to an array whose negative zeros can be seen.
