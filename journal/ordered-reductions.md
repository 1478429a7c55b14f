# Reductions in index order over a grid cut in several dimensions

**Partly overturned** by [reductions-in-the-loop.md](reductions-in-the-loop.md): option 1 is now built too, and the sizes choose.

**Problem.** A non-commutative reduction must fold in row-major order, and tiles combine along one fixed
tree in tile order. The two agree only if each tile is a contiguous range of positions, and a grid's
tiles are not: slabs would make its halos larger than its data.

**Options.**
1. *A state for each contiguous run.* No values move, but a tile has a state for each of its runs (each
   row, if rows are cut), and the runs of different tiles interleave, so they cannot ride in an ordinary
   round. It wins when runs are long and states small. With a state of kilobytes, or short runs, it sends
   more than the values. Not built for whole reductions.
2. *Dealing the values out again.* The sweep runs on `Layout::in_order`, in which a later dimension is cut
   only where the earlier ones have one position, and fetches its operands as any transposed read does.
   It needed a second layout and no other code, shares its round with every other reduction, and its
   memory is a few tiles whatever the state.

**Kept:** 2. Regions of rank 1, and any layout that happens to be in order, move nothing.

**Cost.** An ordered sum of 192^3 doubles, 50 times on 8 processes, against the same values in an array of
rank 1: 0.14-0.23 s against 0.045-0.11 s, a median ratio of 2.2 in five alternating pairs on a very busy
machine. It sent 42 MB each time, three quarters of the array. Over a network that would be far worse
than option 1 with an 8-byte state, so a solver with an ordered reduction of its whole grid in every
iteration is the case for building that too, and choosing by counts.
