# What workers keep from one run of a statement to the next

**Problem.** Three ordinary programs computed wrong numbers with status 0: [a shift by a `param`](bugs/repeated_each_misreads_an_array_with_a_shift_by_a_param.md), [an old halo](bugs/sparse_array_keeps_the_halo_of_its_old_layout.md),
and [members' layouts](bugs/members_bits_depend_on_who_ran_before.md). Each time something was kept under a key that left out part of what it depends on.

**Choice.** We read all that `runtime/` and `data/` keep, and listed it with its keys in [the runtime's README](../src/runtime/README.md#what-is-kept). `TESSEL_FORGET=1` drops it all as the program goes, so a test can compare the bits.

The reading found four more incomplete keys. We mended them, but have no program that goes wrong for any of them.

| Kept | What the key left out |
|---|---|
| Where a reduction along lines runs, which decides its grouping | The factors of its tables' subscripts, and the subscripts of its result |
| A sparse array's dense copy | With one, a search for a vast statement's stores might go on where a resumed job gives up. Such a sweep now drops the copy first |
| An inner member's lists of files | Which outer member's writes they hold. Our attempt at a test passed before the fix too, probably since the job's count of writes differed between the members |
| The halo of a transposed spectrum | Its layout |

## Members of one tile
| Option | Verdict |
|---|---|
| A fresh engine for each member, as teams have | Not chosen. It costs 0.4 ms a member ([measured for teams](each.md)), and builds every outer operator again. It is what the forgetting mode does |
| A fresh engine only after a matrix has chosen a layout | Not built. Short members that share one outer operator would pay for it each time |
| **Layouts that follow from their regions alone** | Chosen. With one tile, layouts differ only in the size of their blocks. Eight members with a matrix of 2 million nonzeros took 0.73 s, against 0.79 before (four noisy pairs) |

## What the mode cannot see
It keeps a job's layouts, since those are part of its state. It drops products and reductions only at the end of a trip, where none is under way.
