# A tree of loops

**This is a design. [Bands](bands.md) took the place of its nodes and its part B.** It comes from reading the code, and from [the cliff finder's baseline](the-cliff-finder.md).

## The problem
`loops::Nest` is a straight line. Whatever has an inner loop or a computed subscript becomes a closed step, chosen by its form while lowering: `ir::Lines`, `PrivateLoop`, `Gather`, or an `If` of two versions.
`runs_alone` then keeps it out of every other pass (`passes/join_sweeps.cpp`), so steps meet through memory. Each cure so far has been a matcher for one combination.

## The nodes
Add these to `Instruction::work` in `loops/nest.h`, in one edit, with `Order` in `ir/program.h`. The headers of `ir/` and `plan/` reach 150 to 220 files.

    Loop    { dimension or constant range; Code body; }   // The body's locals end with it.
    Begin   { state; }                                    // identity, or a carry from the runtime
    Take    { state; inputs; mask; }                      // today's Accumulate
    Result  { state; }                                    // finalize, into a local. In a Loop it is a scan
    Keep    { row; value; }  Recall { row; }              // a temporary shrunk to the inner loops' extent

A state is the only thing that is assigned twice, and belongs to the `Code` that begins it. Hoisting and splitting go by which locals an instruction reads, so give a `Loop` the reads of its body, and keep `Take` and `Result` of one state in order.
A recurrence along a row is a state too: the last few values stored.

## `Order`, and the rule of bits
    Order { place: elements | results;  tiles: as laid out | in order | whole lines;  lanes: 1 | kLanes;  }

Lowering fixes it for each `ir::Reduction`, and `ir::verify` compares it after each pass. It must follow from the source, the sizes and the number of tiles alone.
Today it is decided in three places, which must be gathered first, with no change of bits:
- `emit/line_loops.cpp` takes long rows in lanes, and short rows or columns one by one, a line to each lane.
- `LineSweeper::prefers_results` chooses the place **at run time**, from layouts. It also prices tables as whole copies; mending that changes groupings.
- `--no-fusion` runs the fusing passes on a copy, and borrows their grouping (`group_as_in`). With `Order` that can go.

A line that consumes a scan must be sequential whether it is fused or not, since the scan's loop cannot take lanes along the row. That changes last bits once, so say it in the changelog. Its speed then comes from lanes across rows.

## B. Lines become loops
1. Translate a lone `ir::Lines` to `Begin`, `Loop`, `Take`, `Result`, and have `emit/loop_nest` write it. `line_loops.cpp` (550 lines) holds tricks that must survive: strips across rows, large states in memory, sifting for top-k, and limits from masks. Equal bits test this step.
2. Let `join_sweeps` join sweeps that share their kept dimensions. **The trap is that tiles may cut the lines**, which is known only at run time, and a result is complete only after a `Deliver`.
   So a fused sweep needs `Sharing::whole_lines`, and `choose_layouts` should prefer to keep such lines whole. Few long lines must stay apart. Choose by `Order::place`, which must then be computed before the sweep, and not inside `LineSweeper`.
3. An array that dies inside the joined sweep becomes `Keep` and `Recall`. `Store::kept` already says so for registers. The row lives in the thread's `Workspace`, as columns do.
4. Delete `sibling_statements`, `sibling_reductions`, `inner_reductions` and `runtime/line_slabs`. A short sum is then a `Loop` with a constant range that a pass unrolls, which retires `windows`, `short_loops` and `loop_order`.

A kernel for lines checks speculatively, and a second one finds the failure (`plan::Lines::check`). A fused kernel that stores cannot be run again unless `is_repeatable`, so it must check as it goes.

## A. Footprints
[Fetching only the rows that are read](fetching-only-the-rows-read.md) is the first part: the inspector, its key and the exchange. Next:
1. **Make the inspector a kernel**, the slice of the nest that computes the positions. That covers formulas, masks and borders, and replaces `Operands::picker_of`. A look-up inside a subscript needs one more phase.
2. **Pack the rows**, and index them through a kept array of slots. Memory then follows need, and a gather is the case of rows with one element. Only then can `can_look_up`, the two versions in `look_ups.cpp`, `versions` and `widen_versions` go.
3. **Stores to one's own rows**, as in `counts[c, l, bin] += 1`. The checker makes that a sum by key, and `lower_adding_by_key` a scatter or a sorted list. It should be a `Store` through a table whose followed dimensions cover all the statement's indices, so that no two indices meet.
   `plan::Operand` promises that what is written has the anchor's subscripts, `Binding::close` marks just that box for checkpoints, and `lower/storage` must stop making such an array sparse.

## C. Dependences
`private_loops.cpp` works on the tree, before any pass, and `is_wavefront` in `one_index.cpp` knows diagonals by their form. So `start + way * k` is a computed subscript, and each diagonal becomes a step.
1. Normalise first: substitute `let`s, inline functions that read arrays, and unswitch on a value that is one of two constants. Limit the copies, since each is compiled.
2. Take distance vectors from `ir/affine`. A nest is private if none crosses the prefix's indices. It may be tiled as a pipeline if all are non-negative once axes are flipped, and a loop over diagonals is then just another order of the same nest.
3. `runtime/wavefront` pipelines one dimension, through `legs`. Give it the two-dimensional nests that `as_serial_code` now moves to one process.

No state's updates are reordered, so no bit changes. But an error must still name the earliest trip of the loop as written, and a long nest must still offer saves.
